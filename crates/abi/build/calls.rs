//! Writes an entry point for each prototype. A parameter's type and name say how it is converted.

const KINDS: [&str; 11] =
    ["Comm", "Datatype", "Errhandler", "File", "Group", "Info", "Message", "Op", "Request", "Session", "Win"];

pub struct Call<'a> {
    /// Without `MPI_`.
    pub name: &'a str,
    pub result: &'a str,
    pub parameters: Vec<Parameter<'a>>,
}

pub struct Parameter<'a> {
    /// Without `const`, stars and brackets.
    pub base: &'a str,
    pub name: &'a str,
    pub is_const: bool,
    pub is_pointer: bool,
    pub is_array: bool,
}

/// `header` is `mpi.h` after the preprocessor.
pub fn parse(header: &str) -> Vec<Call<'_>> {
    let mut calls: Vec<_> = header.split(';').filter_map(Call::parse).collect();
    calls.sort_by_key(|call| call.name);
    calls.dedup_by_key(|call| call.name);
    // The conversions of handles are written by hand.
    calls.retain(|call| !["Info_c2f", "Info_f2c", "File_c2f", "File_f2c"].contains(&call.name));
    assert!(calls.len() > 600, "mpi.h has only {} calls", calls.len());
    calls
}

impl<'a> Parameter<'a> {
    fn parse(text: &'a str) -> Option<Parameter<'a>> {
        let declarator = text.split('[').next()?;
        let mut words = declarator.split([' ', '\n', '\t', '*']).filter(|word| !["", "const"].contains(word));
        let base = words.next().filter(|base| !["void", "..."].contains(base) || text.contains('*'))?;
        let (is_const, is_pointer, is_array) = (text.contains("const "), text.contains('*'), text.contains('['));
        Some(Parameter { base, name: words.next().unwrap_or_default(), is_const, is_pointer, is_array })
    }

    pub fn kind(&self) -> Option<String> {
        let kind = self.base.strip_prefix("MPI_").or(self.base.strip_prefix("MPIO_"))?;
        KINDS.contains(&kind).then(|| format!("Kind::{kind}"))
    }
}

impl<'a> Call<'a> {
    fn parse(declaration: &'a str) -> Option<Call<'a>> {
        let (result, rest) = declaration.trim().split_once(" MPI_")?;
        let (name, rest) = rest.split_once('(').filter(|(name, _)| !result.contains(' ') && !name.contains(' '))?;
        let parameters = rest.split(')').next()?.split(',').filter_map(|it| Parameter::parse(it.trim())).collect();
        Some(Call { name, result, parameters })
    }

    pub fn entry_point(&self) -> String {
        let labels: Vec<_> = (0..self.parameters.len()).map(|index| format!("a{index}")).collect();
        let arguments = self.parameters.iter().zip(&labels).map(|(parameter, label)| {
            // The tool interface is declined whatever it is given.
            let converted = (!self.name.starts_with("T_")).then(|| self.convert(parameter, label)).flatten();
            format!("{label} = {}", converted.unwrap_or(label.clone()))
        });
        let (result, finish) = match self.result {
            "int" => ("i32", "|code| ERROR.to_program(code)"),
            "double" => ("f64", "std::convert::identity"),
            _ => ("usize", "std::convert::identity"),
        };
        // Open MPI 4 has the persistent collectives as an extension.
        let alias = if self.name.ends_with("_init") { format!("\"MPIX_{}\"", self.name) } else { String::new() };
        let arguments = Vec::from_iter(arguments).join(", ");
        format!("forward!({:?} [{alias}] ({arguments}) -> {result}, {finish});\n", self.name)
    }

    /// The label of the first of these parameters that the call has.
    pub fn label(&self, names: &[&str]) -> Option<String> {
        let index = names.iter().find_map(|name| self.parameters.iter().position(|it| it.name == *name))?;
        Some(format!("a{index}"))
    }

    /// Whether the call reads the handle that it may write.
    fn updates(&self, parameter: &Parameter) -> bool {
        let completes = ["Wait", "Test", "Start", "Cancel"].iter().any(|it| self.name.starts_with(it));
        let ends = ["_free", "_free_keyval", "_commit", "_close", "_finalize", "_disconnect"];
        let receives = parameter.name == "message" && self.name.contains("recv");
        completes || receives || ends.iter().any(|it| self.name.ends_with(it))
    }

    /// How many items an array has, as an expression.
    fn length(&self, array: &Parameter) -> Option<String> {
        if let "sendtypes" | "recvtypes" = array.name {
            let (comm, sending) = (self.label(&["comm"])?, array.name == "sendtypes");
            return Some(match self.name.contains("eighbor") {
                true => format!("neighbours({comm}, {sending})"),
                false => format!("if {sending} && a0 == IN_PLACE {{ 0 }} else {{ peers({comm}) }}"),
            });
        }
        let counts: &[&str] = match array.name {
            "destinations" if self.name == "Dist_graph_create" => return Some("sum(a3, length(a1))".into()),
            "destinations" => &["outdegree", "maxoutdegree"],
            _ => &["max_datatypes", "count", "incount", "ndims", "n", "indegree", "maxindegree"],
        };
        Some(format!("length({})", self.label(counts)?))
    }

    /// The expression that the library is given, if it is not the argument itself.
    pub fn convert(&self, parameter: &Parameter, it: &str) -> Option<String> {
        let is_value = !parameter.is_pointer && !parameter.is_array;
        let item = match (parameter.base, parameter.name) {
            _ if parameter.kind().is_some() => parameter.kind()?,
            ("MPI_Status" | "MPI_F08_status", _) | (_, "f_status") => "Status".into(),
            ("int", name) if name.ends_with("weights") => return Some(format!("weights({it})")),
            ("int", "assert") => return Some(format!("ASSERTION.flags_to_library({it})")),
            ("int", "amode") if is_value => return Some(format!("FILE_MODE.flags_to_library({it})")),
            ("int", "amode") => "Flags(&FILE_MODE)".into(),
            ("int", "array_of_integers") => return Some(format!("Contents::new({it}, a0).pointer()")),
            ("int", name) => format!("&{}", self.integers(name)?),
            ("MPI_Offset", "disp") if is_value => return Some(format!("DISPLACEMENT.offset_to_library({it})")),
            ("void", _) if self.name.starts_with("Buffer_attach") => return Some(format!("attached({it})")),
            ("void", _) if self.name.starts_with("Buffer_detach") => return Some(format!("Detached({it}).0")),
            ("void", "sendbuf" | "recvbuf") => return Some(format!("buffer({it})")),
            ("void", "attribute_val") if self.name.ends_with("get_attr") || self.name == "Attr_get" => {
                return Some(format!("Attribute::new({it}, a1).pointer()"));
            }
            ("char", "string" | "version") if !parameter.is_const => {
                return Some(format!("Text::new({it}, {}, 256).pointer()", self.label(&["resultlen"])?));
            }
            ("char", _) if self.name.ends_with("_get_name") => {
                return Some(format!("Text::new({it}, {}, 64).pointer()", self.label(&["resultlen"])?));
            }
            (base, _) => return Some(format!("callback({}, {it})", callback_form(base)?)),
        };
        if is_value {
            return Some(format!("({item}).to_library({it} as _) as usize"));
        }
        self.copy(parameter, &item, it)
    }

    /// The expression for a converted copy of what a parameter points to.
    pub fn copy(&self, parameter: &Parameter, item: &str, it: &str) -> Option<String> {
        let access = match () {
            () if parameter.is_const || parameter.is_array && ["Type_hindexed", "Type_struct"].contains(&self.name) => {
                "In"
            }
            () if item == "Status" || self.updates(parameter) && parameter.base != "int" => "InOut",
            () if parameter.name.ends_with("keyval") && self.updates(parameter) => "InOut",
            () => "Out",
        };
        let length = if parameter.is_array { self.length(parameter)? } else { "1".into() };
        Some(format!("Converted::new({item}, {it}, {length}, Access::{access}).pointer()"))
    }

    /// The set of `constants.txt` that an integer parameter takes its special values from.
    fn integers(&self, name: &str) -> Option<&'static str> {
        Some(match name {
            "source" | "dest" | "root" | "target_rank" | "rank_source" | "rank_dest" | "ranks1" | "ranks2" => "RANK",
            "sources" | "destinations" => "RANK",
            "rank" if self.name.starts_with("Win_") => "RANK",
            "tag" | "sendtag" | "recvtag" => "TAG",
            "errorcode" | "errorclass" if self.name != "Abort" => "ERROR",
            "required" | "provided" => "THREAD",
            "order" => "ORDER",
            "array_of_distribs" => "DISTRIBUTION",
            "array_of_dargs" => "DISTRIBUTION_SIZE",
            "combiner" => "COMBINER",
            "typeclass" => "TYPE_CLASS",
            "result" => "COMPARISON",
            "status" => "TOPOLOGY",
            "split_type" => "SPLIT",
            "lock_type" => "LOCK",
            "whence" => "WHENCE",
            _ if name.ends_with("keyval") => "KEYVAL",
            _ => return None,
        })
    }
}

/// The kind of handle that a callback is given, by the name of its type.
pub fn callbacks_kind(name: &str) -> Option<&str> {
    Some(match name.split('_').next()? {
        "Type" => "Datatype",
        "Copy" | "Delete" => "Comm",
        kind => kind,
    })
}

fn callback_form(type_name: &str) -> Option<String> {
    let name = type_name.strip_prefix("MPI_")?;
    let kind = callbacks_kind(name)?;
    match name {
        "User_function" | "User_function_c" => Some("Form::Operation".into()),
        "Grequest_query_function" => Some("Form::Query".into()),
        _ if name.ends_with("_errhandler_function") => Some(format!("Form::Errhandler(Kind::{kind})")),
        _ if name.ends_with("_attr_function") || ["Copy_function", "Delete_function"].contains(&name) => {
            Some(format!("Form::Attribute(Kind::{kind})"))
        }
        _ => None,
    }
}
