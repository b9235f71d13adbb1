//! Refusing input that is beyond a limit.

use serde_json::Value;
use wade_http::{MatrixError, Result};
use wade_limits::encryption as limits;

pub(crate) fn size(what: &str, json: &str, limit: usize) -> Result<()> {
    if json.len() > limit {
        return Err(MatrixError::too_large(format!("{what} has at most {limit} bytes")));
    }
    Ok(())
}

/// For the names that clients choose, which become keys of tables.
pub(crate) fn name(what: &str, name: &str) -> Result<()> {
    if name.len() > ruma::ID_MAX_BYTES {
        return Err(MatrixError::invalid_param(format!("That is not a valid {what}")));
    }
    Ok(())
}

pub(crate) fn users(count: usize, limit: usize) -> Result<()> {
    if count > limit {
        return Err(MatrixError::too_large(format!("Name at most {limit} users")));
    }
    Ok(())
}

pub(crate) fn users_per_peer_request(is_stranger: bool) -> usize {
    if is_stranger { limits::USERS_PER_STRANGER_REQUEST } else { limits::USERS_PER_PEER_REQUEST }
}

/// Parses JSON that we pass on to others, who must be able to parse it too.
pub(crate) fn shallow(json: &str) -> Result<Value> {
    fn depth(value: &Value) -> usize {
        match value {
            Value::Array(items) => 1 + items.iter().map(depth).max().unwrap_or(0),
            Value::Object(fields) => 1 + fields.values().map(depth).max().unwrap_or(0),
            _ => 0,
        }
    }
    let value = serde_json::from_str(json).map_err(MatrixError::bad_json)?;
    if depth(&value) > limits::JSON_DEPTH {
        return Err(MatrixError::bad_json("That is nested too deeply"));
    }
    Ok(value)
}
