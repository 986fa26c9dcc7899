//! Real programs are captured and restored, and cannot tell.

mod harness;

use std::fs;
use std::os::unix::fs::FileExt;
use std::process::Output;

use harness::{CAPTURED, Program, REFUSED, Setting, succeeded};
use holdfast_image_format::{Backing, Image};

fn unaffected(source: &str) {
    let mut program = Program::build(source);
    for (unprivileged, fixed_addresses) in [(false, false), (true, false), (true, true)] {
        program.setting = Setting { unprivileged, fixed_addresses, own_process_ids: false };
        program.assert_unaffected();
    }
}

fn captured(source: &str) -> Program {
    let program = Program::build(source);
    assert_eq!(program.start("exit").status.code(), Some(CAPTURED));
    program
}

fn build_id_offset(file: &[u8]) -> usize {
    file.windows(8).position(|bytes| bytes == b"\x03\0\0\0GNU\0").unwrap() + 8
}

fn assert_one_line(output: Output, code: i32, words: &[&str]) {
    let message = String::from_utf8(output.stderr).unwrap();
    assert_eq!(output.status.code(), Some(code), "{message}");
    assert_eq!(message.lines().count(), 1, "{message}");
    assert!(words.iter().all(|word| message.contains(word)), "{message} lacks one of {words:?}");
}

#[test]
fn every_kind_of_memory_survives_and_behaves_as_before() {
    unaffected("memory.c");
}

#[test]
fn flags_of_mappings_and_settings_of_threads_survive() {
    unaffected("flags.c");
}

#[test]
fn signals_limits_folder_and_floating_point_modes_survive() {
    unaffected("process.c");
}

#[test]
fn files_pipes_and_moved_streams_survive() {
    unaffected("descriptors.c");
}

#[test]
fn an_event_loop_survives() {
    unaffected("events.c");
}

#[test]
fn threads_survive_whatever_they_are_doing() {
    unaffected("threads.c");
}

#[test]
fn threads_that_come_and_go_do_not_disturb_a_capture() {
    unaffected("churn.c");
}

#[test]
fn sleeps_are_neither_cut_short_nor_kept_from_ending() {
    unaffected("sleep.c");
}

#[test]
fn fortran_with_openmp_gives_the_same_bits() {
    unaffected("stencil.f90");
}

#[test]
fn numpy_with_blas_and_python_threads_gives_the_same_bits() {
    unaffected("algebra.py");
}

#[test]
fn later_allocations_get_the_addresses_that_they_would_have() {
    let mut program = Program::build("addresses.c");
    program.setting.fixed_addresses = true;
    program.assert_unaffected();
}

#[test]
fn untouched_zero_and_clean_pages_are_left_out() {
    let length = captured("memory.c").image.metadata().unwrap().len();
    // It writes 24 MiB, zeroes 64 MiB and reserves 64 GiB.
    assert!((24 << 20..26 << 20).contains(&length), "{length}");
}

#[test]
fn what_cannot_follow_the_process_is_refused_by_name() {
    let mut program = Program::build("unsaveable.c");
    for (case, words) in [
        ("socket", &["a socket", "descriptor 3", "socket:["][..]),
        ("device", &["a device", "/dev/ptmx"]),
        ("timerfd", &["a kernel object", "timerfd"]),
        ("fifo", &["a pipe to another process", "work/fifo"]),
        ("child", &["a child process", "unsaveable"]),
        ("mapping", &["a writable shared mapping", "work/shared"]),
        ("timer", &["timer_create"]),
    ] {
        program.command.splice(1.., [case.into()]);
        assert_one_line(program.start("stay"), REFUSED, words);
    }
}

#[test]
fn another_build_of_the_program_is_never_mapped() {
    let program = captured("addresses.c");
    let mut bytes = fs::read(program.path("program")).unwrap();
    let build_id = build_id_offset(&bytes);
    bytes[build_id] ^= 1;
    fs::remove_file(program.path("program")).unwrap();
    assert_one_line(program.restore(), 125, &["/program", "no such file"]);
    fs::write(program.path("program"), bytes).unwrap();
    assert_one_line(program.restore(), 125, &["/program", "is not the file"]);
}

#[test]
fn a_changed_input_file_is_never_read() {
    let program = captured("descriptors.c");
    fs::write(program.path("work/input"), "9876543210").unwrap();
    assert_one_line(program.restore(), 125, &["work/input", "is not the file"]);
}

#[test]
fn our_library_is_found_where_holdfast_is_installed_elsewhere() {
    let program = Program::build("addresses.c");
    succeeded(program.start("stay"));
    fs::create_dir(program.path("elsewhere")).unwrap();
    for folder in ["bin", "lib"] {
        fs::rename(program.path(folder), program.path("elsewhere").join(folder)).unwrap();
    }
    assert!(succeeded(program.restore_with("elsewhere/bin/holdfast-restore")).ends_with("done\n"));
}

#[test]
fn clocks_work_under_another_kernel() {
    let program = captured("process.c");
    let bytes = program.image_bytes();
    let image = Image::decode(&bytes).unwrap();
    let kernels = image.regions().filter(|region| region.backing == Backing::Kernel);
    let vdso = kernels.flat_map(|region| image.runs(region.runs)).next().unwrap();
    program.image.write_all_at(b"another", vdso.contents.start + build_id_offset(image.contents(vdso)) as u64).unwrap();
    for _ in 0..2 {
        assert_eq!(program.restore().status.code(), Some(CAPTURED));
    }
    succeeded(program.restore());
    let bytes = program.image_bytes();
    let left = Image::decode(&bytes).unwrap().regions().filter(|region| region.backing == Backing::Kernel).count();
    assert_eq!(left, 0, "the process went on with this kernel's vDSO");
}

#[test]
fn a_new_thread_with_a_restored_threads_old_id_does_not_get_its_locks() {
    let mut program = Program::build("reused_id.c");
    program.setting.own_process_ids = true;
    program.assert_unaffected();
}

#[test]
fn a_damaged_image_is_refused() {
    let program = captured("addresses.c");
    program.image.set_len(program.image.metadata().unwrap().len() - 1).unwrap();
    assert_one_line(program.restore(), 125, &["cut short"]);
    program.image.write_all_at(b"garbage", 0).unwrap();
    assert_one_line(program.restore(), 125, &["not an image"]);
}
