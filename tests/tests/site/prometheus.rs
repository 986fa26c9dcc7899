use holdfast_testbed::cores::Lane;
use holdfast_testbed::programs;

use crate::{OCEAN, pool};

#[test]
fn promtool_passes_the_alert_rules_and_their_tests() {
    for arguments in [["check", "rules", "alerts.yaml"], ["test", "rules", "alerts-test.yaml"]] {
        let folder = programs::repository().join("deploy/monitoring");
        assert!(std::process::Command::new("promtool").args(arguments).current_dir(folder).status().unwrap().success());
    }
}

#[test]
fn promtool_passes_a_working_agents_metrics() {
    let lane = Lane::take();
    let pool = pool(&lane, 3, "--slots 2 --metrics 127.0.0.1:7409");
    let ocean = programs::shipped("ocean");
    let mut job = pool.holdfast("run", &format!("-n 6 --checkpoint-every 1s {ocean} {OCEAN} 1000000"));
    job.until_all_saved(6);
    let get = "import urllib.request as r; print(r.urlopen('http://127.0.0.1:7409/metrics').read().decode(), end='')";
    let mut check = pool.site.command(pool.host("m1"), "sh");
    check.args([
        "-ec",
        r#"python3 -c "$0" > metrics; grep '^holdfast_ranks 2' metrics; promtool check metrics < metrics"#,
        get,
    ]);
    pool.site.start("promtool", &mut check).finish().succeeded();
}
