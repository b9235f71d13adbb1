//! What an import has copied, left behind and found.

use std::{collections::BTreeMap, fmt, io::Write, path::Path};

use wade_store::{
    Store,
    imports::{ImportNote, StepCount},
};

use crate::{Error, Result, rooms::COMPARED};

/// How many subjects are shown for each reason. The file has them all.
const EXAMPLES: usize = 5;

/// It is read from Wade's database, so it covers every run of an import that was interrupted.
pub struct Report {
    steps: Vec<(String, StepCount)>,
    compared: StepCount,
    /// How many notes give each reason, and the first few subjects.
    notes: BTreeMap<String, (u64, Vec<String>)>,
}

impl Report {
    /// Also writes every note to the file `list`.
    pub fn read(store: &Store, list: &Path) -> Result<Self> {
        let mut file = std::fs::File::create(list).map_err(Error::file(list))?;
        let (mut notes, mut last) = (BTreeMap::<_, (u64, Vec<_>)>::new(), 0);
        while let some @ [.., _] = &store.import_notes(last)?[..] {
            let mut lines = String::new();
            for ImportNote { number, reason, subject } in some {
                lines += &format!("{reason}\t{subject}\n");
                let (count, examples) = notes.entry(reason.clone()).or_default();
                examples.extend((examples.len() < EXAMPLES).then(|| subject.clone()));
                (*count, last) = (*count + 1, *number);
            }
            file.write_all(lines.as_bytes()).map_err(Error::file(list))?;
        }
        let mut steps = store.import_steps()?;
        steps.retain(|(step, count)| count.copied > 0 && step != COMPARED);
        Ok(Self { steps, compared: store.import_step(COMPARED)?, notes })
    }

    /// How many rooms have another current state than they had in Synapse.
    pub fn rooms_that_differ(&self) -> u64 {
        self.compared.passed - self.compared.copied
    }

    pub fn has_notes(&self) -> bool {
        !self.notes.is_empty()
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (step, StepCount { copied, .. }) in &self.steps {
            writeln!(f, "{copied:>10}  {step}")?;
        }
        let StepCount { passed, copied } = self.compared;
        writeln!(
            f,
            "\nThe state is the same as Synapse's in {copied} of the {passed} rooms in use."
        )?;
        for (reason, (count, examples)) in &self.notes {
            writeln!(f, "\n{reason}")?;
            examples.iter().try_for_each(|subject| writeln!(f, "    {subject}"))?;
            if let more @ 1.. = count - examples.len() as u64 {
                writeln!(f, "    and {more} more")?;
            }
        }
        Ok(())
    }
}
