//! Paging through a list by offset, as Synapse's admin API does.

use serde::Deserialize;
use serde_json::Value;
use wade_http::{Incoming, MatrixError, Result};

const DEFAULT_LIMIT: usize = 100;

pub(crate) struct Page<T> {
    pub items: Vec<T>,
    pub offset: usize,
    /// Of the whole list.
    pub total: usize,
    /// The offset of the next page, unless this is the last.
    pub next: Option<usize>,
}

#[derive(Deserialize)]
struct Query {
    #[serde(default)]
    from: usize,
    limit: Option<usize>,
    dir: Option<Direction>,
}

#[derive(Clone, Copy, Deserialize, PartialEq)]
pub(crate) enum Direction {
    #[serde(rename = "f")]
    Forward,
    #[serde(rename = "b")]
    Backward,
}

impl<T> Page<T> {
    /// The part of `all` that `request` asks for. `all` is in the order that the endpoint has by
    /// default, which Synapse calls `usual`.
    pub(crate) fn of(mut all: Vec<T>, usual: Direction, request: &Incoming) -> Result<Self> {
        let Query { from, limit, dir } = request.query()?;
        if dir.is_some_and(|dir| dir != usual) {
            all.reverse();
        }
        let (total, limit) = (all.len(), limit.unwrap_or(DEFAULT_LIMIT).max(1));
        let items = all.into_iter().skip(from).take(limit).collect();
        let next = Some(from.saturating_add(limit)).filter(|&next| next < total);
        Ok(Self { items, offset: from, total, next })
    }
}

/// Adds `name` to an answer only if there is a next page, which is how clients know that there is.
pub(crate) fn with_next(mut answer: Value, name: &str, next: Option<impl Into<Value>>) -> Value {
    if let Some(next) = next {
        answer[name] = next.into();
    }
    answer
}

pub(crate) fn sorted_by(mut items: Vec<Value>, field: &str) -> Result<Vec<Value>> {
    if items.iter().any(|item| item.get(field).is_none()) {
        return Err(MatrixError::invalid_param(format!("This list cannot be ordered by {field}")));
    }
    items.sort_by_cached_key(|it| (it[field].as_u64(), it[field].as_str().map(str::to_owned)));
    Ok(items)
}
