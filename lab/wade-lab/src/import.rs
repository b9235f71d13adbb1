//! Gives a founder the room, through `wade import`.
//!
//! Each imports for itself. A data folder records whose it is, and which of the room's events and
//! members are its own, so one founder's cannot be copied for another without knowing its insides.

use std::{
    fs::{self, File},
    path::{Path, PathBuf},
    process::{Command, Stdio},
};

use anyhow::{Context, Result, ensure};
use sha2::{Digest, Sha256};
use tokio::runtime::Handle;
use wade_lab_faults::Machine;
use wade_lab_room::{Form, Room};

use crate::{cache::Cache, node::Node};

#[derive(Clone)]
pub(crate) struct Importer {
    program: PathBuf,
    /// With the hash of the program, which the name of each entry goes on from.
    cache: Option<(Cache, Sha256)>,
}

impl Importer {
    pub(crate) fn new(program: &Path, cache: Option<PathBuf>) -> Result<Self> {
        let open = |folder| {
            let bytes =
                fs::read(program).with_context(|| format!("cannot read {}", program.display()))?;
            anyhow::Ok((Cache::open(folder)?, Sha256::new_with_prefix(bytes)))
        };
        Ok(Self { program: program.to_owned(), cache: cache.map(open).transpose()? })
    }

    /// This blocks, on a thread that is not the runtime's.
    pub(crate) fn load(
        &self,
        room: &Room,
        form: Form,
        node: &Node,
        machine: &Machine,
        runtime: &Handle,
    ) -> Result<()> {
        let import = || {
            let log = File::options().create(true).append(true).open(&node.log)?;
            let mut command = Command::new(&self.program);
            command.args(["import", "/dev/stdin", "--config"]).arg(&node.config);
            command.stdin(Stdio::piped()).stdout(log.try_clone()?).stderr(log);
            let mut process = machine.spawn(&mut command)?;
            let written = room.write(form, process.take_pipes().0.context("no pipe")?);
            let exit = runtime.block_on(process.wait())?;
            ensure!(exit.success(), "`wade import` ended with {exit}: see {}", node.log.display());
            Ok(written?)
        };
        let Some((cache, program)) = &self.cache else { return import() };
        // The heads' IDs are hashes of the whole history, and the seed decides its signatures.
        let input = format!("{:?}", (room.heads(), room.spec().seed, form, node.name()));
        let hash = program.clone().chain_update(input).finalize();
        let name: String = hash[..12].iter().map(|byte| format!("{byte:02x}")).collect();
        cache.fill(&name, &node.data_dir, import)
    }
}
