//! What etcd tells only in `etcd.log`, which has one JSON object a line.

#[derive(serde::Deserialize)]
struct Line {
    level: String,
    msg: String,
    error: Option<String>,
}

fn latest_first(log: &str) -> impl Iterator<Item = Line> {
    log.lines().rev().filter_map(|line| serde_json::from_str(line).ok())
}

/// Why etcd last gave up.
pub(super) fn last_words(log: &str) -> Option<String> {
    let Line { msg, error, .. } = latest_first(log).find(|line| matches!(&*line.level, "fatal" | "panic"))?;
    Some(error.map(|error| format!("{msg}: {error}")).unwrap_or(msg))
}

/// The term in which it last became a follower, a candidate or the leader.
pub(super) fn latest_term(log: &str) -> Option<u64> {
    latest_first(log).find_map(|line| line.msg.split_once(" became ")?.1.split_once(" at term ")?.1.parse().ok())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_term_and_the_cause_are_found_among_torn_and_foreign_lines() {
        let log = r#"ower at term 3"}
{"level":"info","logger":"raft","msg":"8e9e05c52164694d became candidate at term 12"}
{"level":"fatal","msg":"discovery failed","error":"bind: address already in use"}
goroutine 1 [running]:"#;
        assert_eq!(latest_term(log), Some(12));
        assert_eq!(last_words(log).unwrap(), "discovery failed: bind: address already in use");
    }
}
