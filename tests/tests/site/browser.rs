use std::fs;

use holdfast_testbed::cores::Lane;
use holdfast_testbed::programs;
use holdfast_testbed::site::Site;
use serde_json::{Value, json};

/// Runs in the page, and says what the browser made of it.
const PROBE: &str = r#"<script>
const boxes = [...document.querySelectorAll("svg text")].map(it => it.getBoundingClientRect()).filter(it => it.width);
const meet = (a, b) => a.left + 1 < b.right && b.left + 1 < a.right && a.top + 2 < b.bottom && b.top + 2 < a.bottom;
document.title = JSON.stringify({
  charts: [...document.querySelectorAll("svg")].filter(it => it.getBoundingClientRect().width > 600).length,
  labels: boxes.length,
  overlaps: boxes.filter(a => boxes.some(b => a != b && meet(a, b))).length,
  fetched: document.querySelectorAll("[src], [href]").length,
  width: document.documentElement.scrollWidth,
  height: document.body.scrollHeight,
});
</script>"#;

/// Draws the events, has Chromium read the page, and leaves its picture in `build/site`.
fn assert_readable(site: &Site, name: &str) {
    site.holdfast("report", "--events events -o page.html").finish().succeeded();
    let page = fs::read_to_string(site.path("work/page.html")).unwrap();
    assert!(page.len() < 2 << 20, "the page has {} bytes", page.len());
    fs::write(site.path("work/probed.html"), page + PROBE).unwrap();
    let browse = |option: &str| {
        let mut browser = site.command(&site.desk, "chromium");
        browser.args(["--headless", "--no-sandbox", "--user-data-dir=profile", "--window-size=1200,3000", option]);
        site.start("chromium", browser.arg("probed.html")).finish().succeeded().stdout
    };
    browse(&format!("--screenshot={}/build/site/{name}.png", programs::repository().display()));
    let page = browse("--dump-dom");
    let seen: Value =
        serde_json::from_str(page.split_once("<title>").unwrap().1.split_once("</title>").unwrap().0).unwrap();
    let number = |key: &str| seen[key].as_u64().unwrap();
    assert!(number("charts") == 3 && number("labels") > 20 && number("overlaps") == 0, "{seen}");
    assert!(number("fetched") == 0 && number("width") <= 1200 && number("height") <= 3000, "{seen}");
}

#[test]
fn the_report_of_a_real_run_is_readable() {
    let lane = Lane::take();
    let site = Site::open(lane.cores());
    let ocean = format!("{} --profile small --grid-for 64 --steps 300", programs::shipped("ocean"));
    let faults = "--faults destroy,drain,freeze,kill --every 2s --checkpoint-every 1s";
    site.holdfast("chaos", &format!("-n 16 --machines 8 {faults} --events events {ocean}")).finish().succeeded();
    assert_readable(&site, "real");
}

/// Made-up events: 72 hours on 1,000 machines, of which one is replaced every 70 s.
#[test]
fn the_report_of_16000_ranks_is_readable() {
    let site = Site::open(Lane::take().cores());
    let mut machines: Vec<_> = (0..1000).map(|number| format!("m{number}")).collect();
    let (mut events, mut random) = (String::new(), fastrand::Rng::with_seed(1));
    let mut tell = |time: f64, name: &str, mut fields: Value| {
        (fields["time"], fields["event"]) = (json!(1.8e9 + time), json!(name));
        events += &format!("{fields}\n");
    };
    tell(0.0, "accepted", json!({"job": 1, "ranks": 16_000, "machines": machines}));
    for rank in 0..16_000 {
        tell(1.0, "started", json!({"rank": rank, "epoch": 0, "machine": machines[rank / 16], "pid": 1}));
    }
    for loss in 1..3700 {
        let (time, victim, spare) = (70.0 * loss as f64, random.usize(..1000), format!("m{}", 1000 + loss));
        tell(time, "joined", json!({"machine": spare}));
        tell(time + 1.0, "lost", json!({"machine": std::mem::replace(&mut machines[victim], spare.clone())}));
        for (delay, name) in [(1.1, "replaced"), (1.6, "restored"), (2.0 + 3.0 * random.f64(), "caught_up")] {
            for rank in victim * 16..victim * 16 + 16 {
                tell(
                    time + delay,
                    name,
                    json!({"rank": rank, "epoch": loss, "machine": spare, "pid": 1, "checkpoint": 1}),
                );
            }
        }
        for rank in (0..16_000).filter(|_| loss % 150 == 1) {
            let fields = json!({"rank": rank, "epoch": loss, "checkpoint": loss, "holders": ["a", "b"],
                "image_bytes": 17_000_000, "logged_bytes": loss * 100_000u64, "seconds": 2.0});
            tell(time + 9.0, "saved", fields);
        }
        if loss % 1500 == 0 {
            tell(time + 10.0, "paused", json!({"reason": "no majority of the coordinators"}));
            tell(time + 65.0, "resumed", json!({}));
        }
    }
    tell(259_200.0, "finished", json!({"exit_code": 0}));
    fs::write(site.path("work/events"), events).unwrap();
    assert_readable(&site, "16000-ranks");
}
