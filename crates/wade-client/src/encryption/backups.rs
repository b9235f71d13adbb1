//! Server-side key backups.

use ruma::api::client::backup::{
    RoomKeyBackup, add_backup_keys::v3 as add_all, add_backup_keys_for_room::v3 as add_room,
    add_backup_keys_for_session::v3 as add_one, create_backup_version::v3 as create,
    delete_backup_keys::v3 as delete_all, delete_backup_keys_for_room::v3 as delete_room,
    delete_backup_keys_for_session::v3 as delete_one, delete_backup_version::v3 as delete,
    get_backup_info::v3 as info, get_backup_keys::v3 as get_all,
    get_backup_keys_for_room::v3 as get_room, get_backup_keys_for_session::v3 as get_one,
    get_latest_backup_info::v3 as latest, update_backup_version::v3 as update,
};
use wade_encryption::{BackupInfo, Backups};
use wade_http::{Json, JsonStream, Result};
use wade_store::encryption::Selection;

use crate::session::Session;

pub(crate) async fn create(
    backups: Backups,
    session: Session,
    request: create::Request,
) -> Result<create::Response> {
    Ok(create::Response::new(backups.create(&session.user_id, request.algorithm.json()).await?))
}

pub(crate) async fn latest(
    backups: Backups,
    session: Session,
    _: latest::Request,
) -> Result<Json<BackupInfo>> {
    Ok(Json(backups.info(&session.user_id, None).await?))
}

pub(crate) async fn info(
    backups: Backups,
    session: Session,
    request: info::Request,
) -> Result<Json<BackupInfo>> {
    Ok(Json(backups.info(&session.user_id, Some(&request.version)).await?))
}

pub(crate) async fn update(
    backups: Backups,
    session: Session,
    request: update::Request,
) -> Result<update::Response> {
    backups.update(&session.user_id, &request.version, request.algorithm.json()).await?;
    Ok(update::Response::new())
}

pub(crate) async fn delete(
    backups: Backups,
    session: Session,
    request: delete::Request,
) -> Result<delete::Response> {
    backups.delete(&session.user_id, &request.version).await?;
    Ok(delete::Response::new())
}

pub(crate) async fn add_all(
    backups: Backups,
    session: Session,
    request: add_all::Request,
) -> Result<Json<BackupInfo>> {
    Ok(Json(backups.add_keys(&session.user_id, &request.version, request.rooms).await?))
}

pub(crate) async fn get_all(
    backups: Backups,
    session: Session,
    request: get_all::Request,
) -> Result<JsonStream> {
    backups.keys(&session.user_id, &request.version, Selection::All).await
}

pub(crate) async fn delete_all(
    backups: Backups,
    session: Session,
    request: delete_all::Request,
) -> Result<Json<BackupInfo>> {
    let selection = Selection::All;
    Ok(Json(backups.delete_keys(&session.user_id, &request.version, selection).await?))
}

pub(crate) async fn add_room(
    backups: Backups,
    session: Session,
    request: add_room::Request,
) -> Result<Json<BackupInfo>> {
    let rooms = [(request.room_id, RoomKeyBackup::new(request.sessions))].into();
    Ok(Json(backups.add_keys(&session.user_id, &request.version, rooms).await?))
}

pub(crate) async fn get_room(
    backups: Backups,
    session: Session,
    request: get_room::Request,
) -> Result<JsonStream> {
    backups.keys(&session.user_id, &request.version, Selection::Room(request.room_id)).await
}

pub(crate) async fn delete_room(
    backups: Backups,
    session: Session,
    request: delete_room::Request,
) -> Result<Json<BackupInfo>> {
    let selection = Selection::Room(request.room_id);
    Ok(Json(backups.delete_keys(&session.user_id, &request.version, selection).await?))
}

pub(crate) async fn add_one(
    backups: Backups,
    session: Session,
    request: add_one::Request,
) -> Result<Json<BackupInfo>> {
    let sessions = [(request.session_id, request.session_data)].into();
    let rooms = [(request.room_id, RoomKeyBackup::new(sessions))].into();
    Ok(Json(backups.add_keys(&session.user_id, &request.version, rooms).await?))
}

pub(crate) async fn get_one(
    backups: Backups,
    session: Session,
    request: get_one::Request,
) -> Result<JsonStream> {
    backups
        .keys(
            &session.user_id,
            &request.version,
            Selection::Session(request.room_id, request.session_id),
        )
        .await
}

pub(crate) async fn delete_one(
    backups: Backups,
    session: Session,
    request: delete_one::Request,
) -> Result<Json<BackupInfo>> {
    let selection = Selection::Session(request.room_id, request.session_id);
    Ok(Json(backups.delete_keys(&session.user_id, &request.version, selection).await?))
}
