use std::fs;

use holdfast_testbed::cores::Lane;
use holdfast_testbed::event::History;
use holdfast_testbed::{programs, wait};

use crate::{OCEAN, pool, stop_and_compare};

/// One node of six cores, where jobs of the partition `urgent` throw out those of `scavenger`.
const CONFIGURATION: &str = "
ClusterName=holdfast
SlurmctldHost=desk(198.18.0.1)
SlurmUser=root
AuthType=auth/none
CredType=cred/none
StateSaveLocation=FOLDER
SlurmdSpoolDir=FOLDER
SlurmctldPidFile=FOLDER/controller.pid
SlurmdPidFile=FOLDER/node.pid
SlurmdParameters=config_overrides
ProctrackType=proctrack/linuxproc
SelectType=select/cons_tres
SelectTypeParameters=CR_CPU
PreemptType=preempt/partition_prio
PreemptMode=REQUEUE
NodeName=desk NodeAddr=198.18.0.1 CPUs=6
PartitionName=scavenger Nodes=desk PriorityTier=1
PartitionName=urgent Nodes=desk PriorityTier=2
";

/// How many of Slurm's machines have their two ranks, if none is replaying.
fn at_work(history: &History) -> usize {
    let machines = history.placement().into_values().map(|rank| &rank.machine);
    let full = machines.filter(|machine| machine.starts_with("desk-") && history.ranks_on(machine).len() == 2);
    if history.replaying().is_empty() { full.count() / 2 } else { 0 }
}

#[test]
fn a_job_outlives_the_preemption_of_a_slurm_job_and_takes_it_back_when_it_is_requeued() {
    let lane = Lane::take();
    let pool = pool(&lane, 3, "--slots 0");
    let (site, folder) = (&pool.site, pool.site.path("tmp/slurm"));
    fs::create_dir(&folder).unwrap();
    fs::write(folder.join("slurm.conf"), CONFIGURATION.replace("FOLDER", folder.to_str().unwrap())).unwrap();
    let slurm = |line: &str| {
        let mut shell = site.command(&site.desk, "sh");
        shell.args(["-ec", line]).env("SLURM_CONF", folder.join("slurm.conf")).env("HOLDFAST_POOL", pool.contacts());
        site.start(
            "slurm",
            shell.env("PATH", programs::shipped("holdfast").replace("/bin/holdfast", "/bin:/usr/sbin:/usr/bin")),
        )
    };
    let ask = |line: &str| slurm(line).finish().stdout.trim().to_owned();
    let _daemons = [slurm("exec slurmctld -D"), slurm("exec slurmd -D")];
    wait::until("Slurm's node to be ready", || ask("sinfo -h -p urgent -o %t") == "idle");

    let script = programs::repository().join("deploy/slurm/agent.sbatch");
    slurm(&format!("sbatch --array=1-3 --cpus-per-task=2 --partition=scavenger {}", script.display()))
        .finish()
        .succeeded();
    pool.until_status("Slurm's three machines joined", |status| status.machines.len() == 6);
    let ocean = programs::shipped("ocean");
    let mut job = pool.holdfast("run", &format!("-n 6 --checkpoint-every 1s {ocean} {OCEAN} 1000000"));
    job.until_all_saved(6);
    assert_eq!(at_work(job.history()), 3);

    let urgent = ask("sbatch --parsable --cpus-per-task=2 --partition=urgent --wrap 'sleep 1000'");
    job.until_events("a machine was preempted", |history| at_work(history) < 3);
    pool.until_status("it had gone", |status| status.machines.len() == 5);
    job.until_all_saved(6);
    job.until_printed(2);

    // Slurm would keep a requeued job waiting for two minutes.
    let waiting = wait::within(wait::PATIENCE, "the requeue", || {
        Some(ask("squeue -h -p scavenger -t pending -o %i")).filter(|id| !id.is_empty())
    });
    slurm(&format!("scancel {urgent}; scontrol update job={waiting} StartTime=now")).finish().succeeded();
    pool.until_status("it had come back", |status| status.machines.len() == 6);
    job.until_events("it had ranks again", |history| at_work(history) == 3);
    stop_and_compare(job, &lane);
}
