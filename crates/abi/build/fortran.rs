//! Writes the entry points of Open MPI's Fortran. An argument that C passes by value is first read as C would have given
//! it, and is then converted as C's is.

use crate::calls::{Call, Parameter};

/// The calls of MPI-1 that have an `INTEGER` where C has an address.
const NARROW: [&str; 10] = [
    "Address",
    "Attr_get",
    "Attr_put",
    "Keyval_create",
    "Type_extent",
    "Type_hindexed",
    "Type_hvector",
    "Type_lb",
    "Type_struct",
    "Type_ub",
];

/// `ompi_NAME_f`, to which `scripts/link-bindings.py` gives the names that compilers use.
pub fn entry_point(call: &Call) -> Option<String> {
    let is_only_for_c = call.name.starts_with("T_")
        || call.name.contains("_c2")
        || ["_c", "2c"].iter().any(|it| call.name.ends_with(it));
    if is_only_for_c {
        return None;
    }
    let (mut labels, mut lengths, mut reads, mut arguments) = (Vec::new(), Vec::new(), String::new(), Vec::new());
    for (index, parameter) in call.parameters.iter().enumerate() {
        let it = format!("a{index}");
        if let "argc" | "argv" = parameter.name
            && call.name != "Comm_spawn"
        {
            arguments.push("0".into());
            continue;
        }
        reads.extend(read(call, parameter, &it).map(|value| format!("let {it} = {value};")));
        arguments.push(convert(call, parameter, &it).or_else(|| call.convert(parameter, &it)).unwrap_or(it.clone()));
        lengths.extend((parameter.base == "char").then(|| format!("{it}_length")));
        labels.push(it);
    }
    let mut target = format!("PMPI_{}", call.name);
    if call.label(&["attribute_val"]).is_some() {
        // The library notes that the value is an integer, and of which size.
        target =
            format!("MPII_{}", call.name.replace("Attr_get", "Comm_get_attr").replace("Attr_put", "Comm_set_attr"));
        arguments.push(if NARROW.contains(&call.name) { "3" } else { "1" }.into());
    }
    let called = |result| format!("call!(symbol {target:?}, ({}) -> {result})", arguments.join(", "));
    let (result, body) = match call.result {
        "int" if call.name != "Pcontrol" => {
            labels.push("ierror".into());
            ("i32", format!("fortran::report(ierror, {})", called("i32")))
        }
        "double" => ("f64", called("f64")),
        _ => ("usize", called("usize")),
    };
    let (name, labels) = (call.name.to_lowercase(), [labels, lengths].concat().join(", "));
    Some(format!("export!([\"ompi_{name}_f\"] ({labels}) -> {result} = {{ {reads} {body} }});\n"))
}

/// The argument as a C program would give it.
fn read(call: &Call, parameter: &Parameter, it: &str) -> Option<String> {
    let is_value = match parameter.name {
        "attribute_val" => !call.name.contains("get"),
        "extra_state" => call.name.to_lowercase().contains("keyval"),
        _ => !parameter.is_pointer && !parameter.is_array,
    };
    Some(match (parameter.kind(), parameter.base) {
        (Some(kind), _) if is_value => format!("{kind}.of_integer(fortran::integer({it}))"),
        (_, base) if is_value && (base == "int" || NARROW.contains(&call.name)) => format!("fortran::integer({it})"),
        _ if is_value => format!("({it} as *const usize).read_unaligned()"),
        (_, "void" | "MPI_Status") => format!("fortran::address({it})"),
        _ if parameter.name.ends_with("weights") => format!("fortran::address({it})"),
        _ => return None,
    })
}

/// The expression that the library is given, if it is not as in C.
fn convert(call: &Call, parameter: &Parameter, it: &str) -> Option<String> {
    let words = if NARROW.contains(&call.name) { 1 } else { 2 };
    let item = match (parameter.base, parameter.name) {
        _ if !parameter.is_pointer && !parameter.is_array => return None,
        _ if parameter.kind().is_some() => format!("fortran::Handle({})", parameter.kind()?),
        ("char", _) if parameter.is_const => {
            return Some(format!("fortran::trimmed({it}, {it}_length).as_ptr() as usize"));
        }
        ("char", _) => {
            let length = call.label(&["resultlen"]).unwrap_or("0".into());
            return Some(format!("fortran::Padded::new({it}, {it}_length, {length}).pointer()"));
        }
        ("int", "buflen" | "pset_len") => {
            return Some(format!("Converted::new(fortran::Length, {it}, 1, Access::InOut).pointer()"));
        }
        ("int", "indx" | "array_of_indices") if !call.name.starts_with("Graph") => "fortran::Index".into(),
        ("void", "buffer_addr") => return Some("[0_usize].as_mut_ptr() as usize".into()),
        ("void", "attribute_val") if call.name.contains("get") => {
            format!("fortran::Address({words}, Attribute::meaning(a1))")
        }
        ("MPI_Aint", _) if words == 1 => "fortran::Address(1, None)".into(),
        ("MPI_Datarep_conversion_function", _) => return Some(format!("fortran::address({it})")),
        (base, _) => return Some(format!("callback(Form::Fortran({}), {it})", callback_form(base, words)?)),
    };
    call.copy(parameter, &item, it)
}

fn callback_form(type_name: &str, words: usize) -> Option<String> {
    let name = type_name.strip_prefix("MPI_")?.strip_suffix("_function")?;
    let kind = crate::calls::callbacks_kind(name)?;
    let form = match name {
        "User" => "Operation".into(),
        "Grequest_query" => "Query".into(),
        "Grequest_free" => "Free".into(),
        "Grequest_cancel" => "Cancel".into(),
        _ if name.ends_with("_errhandler") => format!("Errhandler(Kind::{kind})"),
        _ if name.ends_with("_copy_attr") || name == "Copy" => format!("Copy(Kind::{kind}, {words})"),
        _ if name.ends_with("_delete_attr") || name == "Delete" => format!("Delete(Kind::{kind})"),
        _ => return None,
    };
    Some(format!("fortran::Form::{form}"))
}
