//! Open MPI's MCA parameters. Most tune a network that is not used, but some set the ranks' variables or their number.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, Result, bail};

use crate::options::Environment;

/// The parameter that `--tune` sets.
pub const TUNE_FILES: &str = "mca_base_envar_file_prefix";
const VARIABLES: &str = "mca_base_env_list";

/// Each parameter and variable has the value of the first place that sets it.
#[derive(Default)]
pub struct Parameters {
    values: BTreeMap<String, String>,
    /// From the `-x` lines of files.
    exported: BTreeMap<String, String>,
}

impl Parameters {
    /// The values that were `given` as options outrank the environment, then `--tune` files, and then the user's own files.
    pub fn gather(given: Vec<(String, String)>, environment: &Environment) -> Result<Parameters> {
        let inherited = environment.iter().filter_map(|(name, value)| {
            let name = ["OMPI_MCA_", "PRTE_MCA_"].iter().find_map(|prefix| name.strip_prefix(prefix))?;
            Some((name.to_owned(), value.clone()))
        });
        let lists = Vec::from_iter(given.iter().filter(|(name, _)| name == VARIABLES).map(|(_, list)| list.clone()));
        let mut all = Parameters { values: inherited.chain(given).collect(), ..Parameters::default() };
        if lists.len() > 1 {
            all.values.insert(VARIABLES.into(), lists.join(all.delimiter()));
        }
        for path in all.list(TUNE_FILES) {
            all.read(Path::new(&path))?;
        }
        let mut own = [all.list("mca_base_param_files"), all.list("mca_param_files")].concat();
        if own.is_empty() {
            own.extend(environment.get("HOME").map(|home| format!("{home}/.openmpi/mca-params.conf")));
        }
        own.iter().map(Path::new).filter(|path| path.exists()).try_for_each(|path| all.read(path))?;
        Ok(all)
    }

    /// The variables that the ranks are to get. A name without a value is passed on anyway, as all are.
    pub fn variables(&self) -> Vec<(String, String)> {
        let listed = self.values.get(VARIABLES).into_iter().flat_map(|list| list.split(self.delimiter()));
        let listed = listed.filter_map(|item| item.split_once('=')).map(|(name, value)| (name.into(), value.into()));
        self.exported.clone().into_iter().chain(listed).collect()
    }

    /// A parameter by which Open MPI would count the ranks.
    pub fn counting(&self) -> Option<&str> {
        let counts = |name: &&str| {
            name.starts_with("rmaps_") && !name.ends_with("oversubscribe")
                || ["_default_hostfile", "_default_dash_host", "_default_slots"].iter().any(|end| name.ends_with(end))
        };
        self.values.keys().map(String::as_str).find(counts)
    }

    fn delimiter(&self) -> &str {
        self.values.get("mca_base_env_list_delimiter").map_or(";", String::as_str)
    }

    fn list(&self, name: &str) -> Vec<String> {
        let paths = self.values.get(name).into_iter().flat_map(|list| list.split([',', ':']));
        paths.filter(|path| !path.is_empty()).map(Into::into).collect()
    }

    fn read(&mut self, path: &Path) -> Result<()> {
        let text = std::fs::read(path).with_context(|| format!("cannot read the MCA file {}", path.display()))?;
        let mut file = Parameters::default();
        let mut is_in_comment = false;
        for (line, number) in String::from_utf8_lossy(&text).trim_start_matches('\u{feff}').lines().zip(1..) {
            let mut line = line.trim();
            if is_in_comment || line.starts_with("/*") {
                let rest = line.split_once("*/").map(|(_, rest)| rest.trim());
                (is_in_comment, line) = (rest.is_none(), rest.unwrap_or(""));
            }
            file.read_line(line).with_context(|| format!("{}, line {number}", path.display()))?;
        }
        file.values.append(&mut self.values);
        file.exported.append(&mut self.exported);
        *self = file;
        Ok(())
    }

    /// A line has `NAME = VALUE`, or options. Quotes stay in a variable's value, as they do under Open MPI.
    fn read_line(&mut self, line: &str) -> Result<()> {
        if !line.starts_with(['-', '#']) {
            self.values.extend(line.split_once('=').map(|(name, value)| (name.trim().into(), value.trim().into())));
            return Ok(());
        }
        let mut words = words(line).into_iter();
        while let Some(option) = words.next().filter(|word| !word.starts_with('#')) {
            let mut value = || words.next().with_context(|| format!("{option} needs a value"));
            match option.trim_start_matches('-') {
                "x" => self.exported.extend(value()?.split_once('=').map(|(name, value)| (name.into(), value.into()))),
                "mca" | "omca" | "prtemca" | "pmixmca" => {
                    self.values.insert(value()?, value()?.trim_matches(['"', '\'']).into());
                }
                _ => bail!("{option} is neither -x nor --mca; put a value that has spaces in double quotes"),
            }
        }
        Ok(())
    }
}

/// Spaces part the words, except in double quotes or beside an `=` that follows a name.
fn words(line: &str) -> Vec<String> {
    let (mut words, mut is_quoted) = (Vec::<String>::new(), false);
    let parts = line.split(|letter: char| {
        is_quoted ^= letter == '"';
        letter.is_whitespace() && !is_quoted
    });
    for part in parts.filter(|part| !part.is_empty()) {
        match words.last_mut() {
            Some(last) if part.starts_with('=') || last.ends_with('=') && !part.starts_with(['-', '#']) => {
                *last += part
            }
            _ => words.push(part.into()),
        }
    }
    words
}

#[cfg(test)]
mod tests {
    use super::*;

    fn variables(given: &[(&str, &str)], environment: &[(&str, &str)]) -> Result<String> {
        let owned = |(name, value): &(&str, &str)| (name.to_string(), value.to_string());
        let all = Parameters::gather(given.iter().map(owned).collect(), &environment.iter().map(owned).collect())?;
        Ok(Vec::from_iter(all.variables().iter().map(|(name, value)| format!("{name}={value}"))).join(","))
    }

    #[test]
    fn variables_come_from_files_and_parameters_as_under_open_mpi() {
        let home = tempfile::tempdir().unwrap();
        let file = |name: &str, text: &str| {
            std::fs::write(home.path().join(name), text).unwrap();
            format!("{}/{name}", home.path().display())
        };
        let first = file("first", "\u{feff}# -x A=0\r\n\r\n-x A=1 -x B=\"two words\" # why\r\n-x A=2 -x PATH\r\n");
        let both = format!("{first},{}", file("second", "-x A=9\n-x D = 4 -x E= --mca btl self\n"));
        assert_eq!(variables(&[(TUNE_FILES, &both)], &[]).unwrap(), "A=2,B=\"two words\",D=4,E=");

        let listed = [("OMPI_MCA_mca_base_env_list", "A=1+B=2;3"), ("OMPI_MCA_mca_base_env_list_delimiter", "+")];
        assert_eq!(variables(&[], &listed).unwrap(), "A=1,B=2;3");
        assert_eq!(variables(&[("mca_base_env_list", "A=3")], &listed).unwrap(), "A=3");

        let twice = [(VARIABLES, "A=1"), (VARIABLES, "B=2")];
        assert_eq!(variables(&twice, &[]).unwrap(), "A=1,B=2");
        let quoted = file("quoted", "/* off:\n-x C=9\n*/\n--mca mca_base_env_list 'A=1;B=2'");
        assert_eq!(variables(&[(TUNE_FILES, &quoted)], &[]).unwrap(), "A=1,B=2");

        std::fs::create_dir(home.path().join(".openmpi")).unwrap();
        file(".openmpi/mca-params.conf", "mca_base_env_list = A=5;B=6\n");
        assert_eq!(variables(&[], &[("HOME", home.path().to_str().unwrap())]).unwrap(), "A=5,B=6");

        let refusal = variables(&[(TUNE_FILES, &file("bad", "\n-x C='x y'\n"))], &[]).unwrap_err();
        assert!(refusal.to_string().ends_with("bad, line 2"), "{refusal}");
        assert!(variables(&[(TUNE_FILES, "/no/such/file")], &[]).is_err());
    }
}
