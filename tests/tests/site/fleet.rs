use std::fs;
use std::path::PathBuf;
use std::process::Command;

use holdfast_testbed::cores::Lane;
use holdfast_testbed::host::Host;
use holdfast_testbed::job::Job;
use holdfast_testbed::process::Signal;
use holdfast_testbed::site::Site;
use holdfast_testbed::{programs, wait};

use crate::{OCEAN, stop_and_compare};

const POOL: &str = "198.18.0.2:7400,198.18.0.3:7400";

/// Where no systemd runs, nobody else gives the container a control group to keep to.
const BOOT: &str = r#"
if [ ! -d /run/systemd/system ]; then
  for tree in /sys/fs/cgroup /sys/fs/cgroup/systemd /sys/fs/cgroup/unified; do
    [ -e $tree/cgroup.procs ] || continue
    mkdir $tree/$0; echo $$ > $tree/$0/cgroup.procs
  done
  set -- --keep-unit "$@"
fi
exec systemd-nspawn --register=no --boot --volatile=overlay --console=pipe --resolv-conf=off "$@"
"#;

/// Debian with systemd and cloud-init, which `make site-check` installs.
fn image() -> PathBuf {
    programs::repository().join("build/site/debian")
}

/// A machine that boots the image with the example for its user data.
struct Instance {
    container: Option<(Job, Host)>,
    group: String,
}

impl Instance {
    fn boot(site: &Site, number: usize, lane: &Lane) -> Instance {
        let (name, seed) = (format!("m{number}"), site.path(format!("tmp/seed{number}")));
        let example = fs::read_to_string(programs::repository().join("deploy/systemd/cloud-init.yaml")).unwrap();
        let example =
            example.replace("THE_POOLS_SECRET", &format!("'{}'", fs::read_to_string(site.path("token")).unwrap()));
        let example = example.replace("A_LASTING_MACHINE:7400,ANOTHER:7400", POOL).replace("THIS_ZONE", &name);
        fs::create_dir(&seed).unwrap();
        fs::write(seed.join("user-data"), example.replace("https://YOUR_BUCKET", "http://198.18.0.1:8000")).unwrap();
        fs::write(seed.join("meta-data"), format!("instance-id: {name}\nlocal-hostname: {name}\n")).unwrap();

        let (host, group) = (site.boot(number, lane.cores()), format!("holdfast-{}-{name}", std::process::id()));
        let mut boot = site.command(&host, "sh");
        boot.args(["-ec", BOOT, &group, "--machine", &name, "--directory"]).arg(image());
        boot.arg(format!("--bind-ro={}:/var/lib/cloud/seed/nocloud", seed.display()));
        Instance { container: Some((site.start(&name, &mut boot), host)), group }
    }

    /// What a shell line prints there.
    fn ask(&self, line: &str) -> String {
        let processes = self.container.iter().flat_map(|(nspawn, _)| nspawn.process().children());
        let Some(init) = processes.into_iter().find(|process| process.name == "systemd") else { return String::new() };
        let output =
            Command::new("nsenter").args(["--all", "--target", &init.id.to_string(), "sh", "-c", line]).output();
        String::from_utf8_lossy(&output.unwrap().stdout).trim().to_owned()
    }
}

impl Drop for Instance {
    fn drop(&mut self) {
        self.container.take().into_iter().for_each(|(nspawn, host)| drop((host, nspawn)));
        let mut find = Command::new("find");
        find.args([
            "/sys/fs/cgroup",
            "-depth",
            "-type",
            "d",
            "-regex",
            &format!(".*/{}\\(/.*\\)?", self.group),
            "-delete",
        ]);
        find.status().ok();
    }
}

#[test]
fn machines_that_cloud_init_sets_up_drain_when_their_unit_stops_and_return_after_a_crash() {
    let lane = Lane::take();
    let site = Site::open(lane.cores());
    for file in
        ["build/holdfast.tar.gz", "deploy/systemd/holdfast-agent.service"].map(|it| programs::repository().join(it))
    {
        fs::copy(&file, site.path("work").join(file.file_name().unwrap())).unwrap();
    }
    let mut bucket = site.start("bucket", site.command(&site.desk, "python3").args(["-um", "http.server", "8000"]));
    bucket.until("it served", |bucket| bucket.stdout().contains("Serving"));
    let fleet: Vec<_> = (1..=5).map(|number| Instance::boot(&site, number, &lane)).collect();
    for instance in &fleet {
        wait::until("cloud-init to start the unit", || instance.ask("systemctl is-active holdfast-agent") == "active");
    }
    site.holdfast("init", &format!("--pool {POOL}")).finish().succeeded();
    let until_seated = |count: usize| {
        wait::until("the machines to have seats", || {
            let status = site.holdfast("status", &format!("--json --pool {POOL}")).finish().stdout;
            status.replace(' ', "").matches(r#""coordinator":true"#).count() == count
        });
    };
    until_seated(5);

    // The launcher must have the same libraries as the machines.
    let dist = programs::shipped("holdfast").replace("/bin/holdfast", "");
    let mut job = site.start_with_events("run", |events| {
        let folder = site.path("").display().to_string();
        let mounts = format!(
            "cd {}; mount --rbind /proc proc; mount --rbind /dev dev; mount -t tmpfs none opt; mount -t tmpfs none tmp",
            image().display()
        );
        let shared = format!(
            "mkdir -p opt/holdfast .{folder}; mount --bind {dist} opt/holdfast; mount --bind {folder} .{folder}"
        );
        let run = format!("run --pool {POOL} --events {} -n 12 --checkpoint-every 1s", events.display());
        let line = format!(
            "{mounts}; {shared}; exec chroot . /opt/holdfast/bin/holdfast {run} /opt/holdfast/bin/ocean {OCEAN} 1000000"
        );
        let mut shell = site.command(&site.desk, "unshare");
        shell.args(["--mount", "sh", "-ec", &line]);
        shell
    });
    job.until_all_saved(12);
    let instance = |name: &str| &fleet[name[1..].parse::<usize>().unwrap() - 1];

    let leaver = job.history().machine_of(0);
    let stop = "systemctl stop holdfast-agent; systemctl show --value -p Result holdfast-agent";
    assert_eq!(instance(&leaver).ask(stop), "success");
    job.until_recovered_from(&[&leaver]);
    assert_eq!(job.history().restorations().count(), 0);
    until_seated(4);
    job.until_all_saved(12);

    let victim = job.history().machine_of(0);
    instance(&victim)
        .ask(&format!("systemctl kill --kill-whom=main --signal={} holdfast-agent", Signal::KILL.as_raw()));
    job.until_events("it was lost", |history| history.lost().eq([victim.as_str()]));
    job.until_all_saved(12);
    until_seated(4);
    stop_and_compare(job, &lane);
}
