//! Logs are trimmed, so a long job takes no more room than a short one.

use holdfast_testbed::cores::Lane;
use holdfast_testbed::programs;

use crate::trial::{hardware, judge, oracle, pool};

const MIB: u64 = 1 << 20;
const BUDGET: u64 = 64 * MIB;
const SLOTS: u64 = 4;
/// 49 fields of 300 layers, on four sides of 8 cells.
const SENT_PER_RANK_AND_STEP: u64 = 49 * 300 * 4 * 8 * 8;

#[test]
fn memory_and_disk_level_off_within_twenty_budgets_of_traffic() {
    let steps = (20 * BUDGET).div_ceil(SLOTS * SENT_PER_RANK_AND_STEP);
    let lane = Lane::take();
    let ocean = format!("{} --profile heavy --grid 32x32 --report-every 1 --steps {steps}", programs::shipped("ocean"));
    let expected = oracle(&lane, &ocean);
    let pool = pool(&lane, 4, hardware(&lane, SLOTS as usize));

    // No checkpoint is due by the clock, so only the budget keeps the logs down.
    let mut job = pool.holdfast("run", &format!("-n 16 --log-budget 64M --checkpoint-every 3600s {ocean}"));
    let (mut samples, mut image) = (Vec::new(), 0);
    while job.stdout().len() < expected.len() * 19 / 20 {
        job.until_printed(1);
        let late = job.stdout().len() > expected.len() / 2;
        let machines = pool.machines();
        let memory = machines.iter().map(|machine| pool.host(machine).memory()).max().unwrap();
        let disk = machines.iter().map(|machine| pool.disk_usage(machine)).max().unwrap();
        let parcels = pool.files("m1").into_iter().filter(|(path, _)| path.to_string_lossy().contains("/parcels/"));
        image = parcels.map(|(_, size)| size).fold(image, u64::max);
        samples.push((late, [memory, disk]));
    }
    judge(job.finish(), &expected, &pool);
    assert!(image <= 25 * MIB / 2, "an image has {image} bytes");

    for (index, what) in ["memory", "disk"].into_iter().enumerate() {
        let peak = |half| samples.iter().filter(|(late, _)| *late == half).map(|(_, used)| used[index]).max().unwrap();
        let (early, late) = (peak(false), peak(true));
        // The second half logs ten budgets more. Samples may miss the top of a sawtooth one budget high.
        assert!(late <= early + BUDGET, "{what} grew from {} to {} MiB", early / MIB, late / MIB);
        // A disk has two images of each rank of three machines, the logs, and etcd's two files of 61 MiB.
        let limit = [6 * BUDGET, 6 * SLOTS * image + BUDGET + 126 * MIB][index];
        assert!(late <= limit, "a machine used {} MiB of {what}", late / MIB);
    }
}
