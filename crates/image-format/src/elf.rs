//! The little of ELF that we read. The usual crates would bring the standard library into the restorer.

fn number(bytes: &[u8], offset: usize, width: usize) -> Option<usize> {
    let field = bytes.get(offset..)?.get(..width)?;
    Some(field.iter().rev().fold(0, |value, &byte| value << 8 | usize::from(byte)))
}

/// The build id of an ELF file that begins with these bytes.
pub fn build_id(file: &[u8]) -> Option<&[u8]> {
    const PROGRAM_HEADER_SIZE: usize = 56;
    const PT_NOTE: usize = 4;
    if !file.starts_with(b"\x7fELF\x02\x01") {
        return None;
    }
    let headers = file.get(number(file, 32, 8)?..)?.chunks_exact(PROGRAM_HEADER_SIZE).take(number(file, 56, 2)?);
    headers
        .filter(|header| number(header, 0, 4) == Some(PT_NOTE))
        .find_map(|header| build_id_note(file.get(number(header, 8, 8)?..)?.get(..number(header, 32, 8)?)?))
}

fn build_id_note(mut notes: &[u8]) -> Option<&[u8]> {
    const NT_GNU_BUILD_ID: usize = 3;
    loop {
        let (name_length, length, kind) = (number(notes, 0, 4)?, number(notes, 4, 4)?, number(notes, 8, 4)?);
        let (name, rest) = notes.get(12..)?.split_at_checked(name_length.next_multiple_of(4))?;
        if kind == NT_GNU_BUILD_ID && name == b"GNU\0" {
            return rest.get(..length);
        }
        notes = rest.get(length.next_multiple_of(4)..)?;
    }
}

/// The name and address of each function that a shared object exports.
pub fn exported_functions(file: &[u8]) -> Option<impl Iterator<Item = (&[u8], usize)>> {
    const SECTION_HEADER_SIZE: usize = 64;
    const SYMBOL_SIZE: usize = 24;
    const SHT_DYNSYM: usize = 11;
    const STT_FUNC: u8 = 2;
    let sections = file.get(number(file, 40, 8)?..)?.chunks_exact(SECTION_HEADER_SIZE).take(number(file, 60, 2)?);
    let contents = |section| file.get(number(section, 24, 8)?..)?.get(..number(section, 32, 8)?);
    let symbols = sections.clone().find(|section| number(section, 4, 4) == Some(SHT_DYNSYM))?;
    let names = contents(sections.clone().nth(number(symbols, 40, 4)?)?)?;
    let functions = contents(symbols)?.chunks_exact(SYMBOL_SIZE).filter(|symbol| symbol[4] & 0xf == STT_FUNC);
    Some(functions.filter_map(|symbol| {
        Some((names.get(number(symbol, 0, 4)?..)?.split(|&byte| byte == 0).next()?, number(symbol, 8, 8)?))
    }))
}
