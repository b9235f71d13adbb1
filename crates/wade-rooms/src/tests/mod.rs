//! The engine against a model of the room that keeps whole states and resolves them with ruma.

mod arrival;
mod forks;
mod import;
mod model;
mod oracle;
mod partial;
mod random;
mod server;
mod stories;
mod witnesses;

/// Runs `test` on the first `usual` seeds, spread over the cores. `WADE_SEEDS=1000..2000` chooses
/// others.
fn for_seeds(usual: u64, test: impl Fn(&wade_store::Store, u64) + Sync) {
    let chosen = std::env::var("WADE_SEEDS").unwrap_or_else(|_| format!("0..{usual}"));
    let [start, end]: [u64; 2] =
        <[_; 2]>::from(chosen.split_once("..").unwrap()).map(|n| n.parse().unwrap());
    let threads = std::thread::available_parallelism().unwrap().get();
    std::thread::scope(|scope| {
        for first in 0..threads as u64 {
            let test = &test;
            scope.spawn(move || {
                for seeds in Vec::from_iter((start + first..end).step_by(threads)).chunks(100) {
                    let folder = tempfile::tempdir().unwrap();
                    let store = wade_store::Store::open_in(folder.path()).unwrap();
                    for &seed in seeds {
                        let run = std::panic::AssertUnwindSafe(|| test(&store, seed));
                        assert!(std::panic::catch_unwind(run).is_ok(), "seed {seed} failed");
                    }
                }
            });
        }
    });
}
