//! A database that has once been found damaged is neither read nor written again.

use tokio::sync::watch;

use crate::{Database, Error, Result, Succession, Transaction, Value};

pub(crate) struct Guarded<D> {
    pub(crate) database: D,
    pub(crate) damage: watch::Sender<Option<Error>>,
}

impl<D> Guarded<D> {
    fn attempt<T>(&self, work: impl FnOnce(&D) -> Result<T>) -> Result<T> {
        if let Some(damage) = self.damage.borrow().clone() {
            return Err(damage);
        }
        let outcome = work(&self.database);
        if let Err(damage @ Error::Damaged(_)) = &outcome {
            self.damage.send_replace(Some(damage.clone()));
        }
        outcome
    }
}

impl<D: Database> Database for Guarded<D> {
    fn query(&self, sql: &'static str, params: &[Value]) -> Result<Vec<Vec<Value>>> {
        self.attempt(|database| database.query(sql, params))
    }

    fn query_each(&self, sql: &'static str, each: &[Vec<Value>]) -> Result<Vec<Vec<Value>>> {
        self.attempt(|database| database.query_each(sql, each))
    }

    fn is_remote(&self) -> bool {
        self.database.is_remote()
    }

    fn succession(&self) -> Option<Succession> {
        self.database.succession()
    }

    fn bytes_in_use(&self) -> Result<u64> {
        self.attempt(D::bytes_in_use)
    }

    fn bytes_beside(&self, tables: &[&str]) -> Result<u64> {
        self.attempt(|database| database.bytes_beside(tables))
    }

    fn make_room_to_delete(&self, most: usize) -> Result<usize> {
        self.attempt(|database| database.make_room_to_delete(most))
    }

    fn reclaim(&self) -> Result<bool> {
        self.attempt(D::reclaim)
    }

    fn transaction(&self, work: &mut dyn FnMut(&mut dyn Transaction) -> Result<()>) -> Result<()> {
        self.attempt(|database| database.transaction(work))
    }
}
