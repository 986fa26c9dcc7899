//! Turns `constants.txt` into Rust.

/// A static for each set of integers, the list `HANDLES`, and Open MPI's symbols.
pub fn generate(table: &str) -> String {
    let (mut code, mut handles) = (String::new(), String::new());
    for section in table.split("\n[").skip(1) {
        let (heading, rows) = section.split_once(']').expect("a heading is in brackets");
        let number = |text| if text == "-" { "NONE" } else { text };
        let Some(kind) = heading.strip_prefix("MPI_") else {
            let rows: String =
                columns::<4>(rows).map(|[_, values @ ..]| format!("[{}],", values.map(number).join(","))).collect();
            code += &format!("pub static {}: Integers = Integers(&[{rows}]);\n", heading.to_uppercase());
            continue;
        };
        for [_, mpich, standard, symbol, fortran] in columns(rows) {
            let [mpich, standard] =
                [mpich, standard].map(|it| if it == "-" { "None".into() } else { format!("Some({it})") });
            handles += &format!("(Kind::{kind}, {mpich}, {standard}, c\"{symbol}\", {}),\n", number(fortran));
            if symbol != "-" {
                code += &format!(
                    "const _: () = {{ #[unsafe(export_name = \"{symbol}\")] static mut OBJECT: u64 = 0; }};\n"
                );
            }
        }
    }
    format!("{code}static HANDLES: &[Predefined] = &[{handles}];")
}

fn columns<const COUNT: usize>(rows: &str) -> impl Iterator<Item = [&str; COUNT]> {
    rows.lines().filter_map(|row| Vec::from_iter(row.split_whitespace()).try_into().ok())
}
