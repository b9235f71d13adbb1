use std::{env, fs, path::Path};

use tempfile::TempDir;

/// The temporary folder of a world, with a folder in it for each server.
///
/// With `KEEP_TEST_FILES` set, it is left behind with every log and database. The logs are copied to
/// the folder that `FAILED_TEST_LOGS` names, since the test may yet fail. The runner deletes that if it passes.
pub(super) struct Folder(TempDir);

impl Folder {
    pub(super) fn new() -> Self {
        let mut folder = TempDir::with_prefix("wade-test-").unwrap();
        folder.disable_cleanup(env::var_os("KEEP_TEST_FILES").is_some());
        Self(folder)
    }

    pub(super) fn path(&self) -> &Path {
        self.0.path()
    }
}

impl Drop for Folder {
    fn drop(&mut self) {
        let Some(kept) = env::var_os("FAILED_TEST_LOGS") else { return };
        // A test may have several worlds, whose servers may get the same ports.
        let world = self.path().file_name().unwrap_or_default().display();
        let entries = |folder: &Path| fs::read_dir(folder).into_iter().flatten().flatten();
        for server in entries(self.path()) {
            let files = entries(&server.path());
            for log in files.filter(|file| file.path().extension().is_some_and(|it| it == "log")) {
                let name = format!(
                    "{world}-{}-{}",
                    server.file_name().display(),
                    log.file_name().display()
                );
                // A second panic would abort the test, and hide the first.
                _ = fs::copy(log.path(), Path::new(&kept).join(name));
            }
        }
    }
}
