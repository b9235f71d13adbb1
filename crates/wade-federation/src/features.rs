//! Starting the features that both APIs serve.

use ruma::ServerName;
use wade_accounts::OpenIdTokens;
use wade_appservices::Appservices;
use wade_directory::Directory;
use wade_edus::{EduHandlers, EduQueue};
use wade_encryption::Encryption;
use wade_index::Indexer;
use wade_media::Media;
use wade_net::Transport;
use wade_rooms::Rooms;
use wade_store::{Result, Store};

/// The features that both clients and other servers use.
#[derive(Clone)]
pub struct Features {
    pub appservices: Appservices,
    pub edu_queue: EduQueue,
    pub edu_handlers: EduHandlers,
    pub directory: Directory,
    pub encryption: Encryption,
    pub indexer: Indexer,
    pub media: Media,
    pub openid_tokens: OpenIdTokens,
}

impl Features {
    pub async fn start(
        us: &ServerName,
        store: &Store,
        rooms: &Rooms,
        transport: &Transport,
        media: wade_media::Settings,
        appservices: Appservices,
    ) -> Result<Self> {
        let (edu_queue, edu_handlers) =
            (EduQueue::open(store.clone()).await?, EduHandlers::default());
        Ok(Self {
            directory: Directory::new(
                us.to_owned(),
                store.clone(),
                rooms.clone(),
                transport.clone(),
            ),
            encryption: Encryption::start(
                us.to_owned(),
                store.clone(),
                rooms.clone(),
                transport.clone(),
                edu_queue.clone(),
                &edu_handlers,
            ),
            indexer: Indexer::start(store.clone(), rooms.clone()),
            media: Media::new(us.to_owned(), store.clone(), transport.clone(), media),
            openid_tokens: OpenIdTokens::default(),
            appservices,
            edu_queue,
            edu_handlers,
        })
    }
}
