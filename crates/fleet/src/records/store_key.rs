//! A store's identity, and the key which shows a server that an epoch comes from somebody who may
//! change that store.
//!
//! Every member can read the store, so the key that signs is made from the admin token too. Where
//! there is no such token, whoever can read the store can also write it.

use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::sync::{Arc, Mutex};
use std::time::SystemTime;

use anyhow::Result;
use aws_lc_rs::pbkdf2;
use aws_lc_rs::signature::{ED25519, Ed25519KeyPair, KeyPair, UnparsedPublicKey};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::checksum::Checksum;

/// A member could try guesses at the token against the public key, so each is made slow.
const ROUNDS: NonZeroU32 = NonZeroU32::new(100_000).unwrap();
const SIGNATURE_BYTES: usize = 64;

/// Drawn at random by the first command that writes to a store. A wiped store gets it back with its
/// orders, and a backup that is restored at other addresses draws another.
pub type StoreId = [u8; 16];

/// It lies in the section `lasting`, and every command writes it along with its order.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct StoreKey {
    salt: StoreId,
    public: Vec<u8>,
    /// Grows with every order, since one may bring back what was withdrawn. It keeps up with the
    /// clock, so that it also grows past those that a restored store has forgotten.
    pub order: u64,
    /// The `order` at which this token took the place of another, or 0 if that is not known.
    #[serde(default)]
    pub token_since: u64,
    /// The last write put a lost order back, and no command has given one since.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_repair: bool,
}

impl StoreKey {
    pub const KEY: &str = "recalls";

    pub fn parse(json: Option<&String>) -> Option<Self> {
        Checksum::FIELD.read(json?)
    }

    /// For a store that gets its identity back after a wipe. Its orders go on from the `last`.
    pub fn of_store(id: StoreId, last: Option<&Self>) -> Self {
        Self { salt: id, order: last.map_or(0, |it| it.order), ..Self::default() }
    }

    pub fn for_next_order(last: Option<Self>, admin_token: Option<&str>) -> Result<Self> {
        last.unwrap_or_else(|| Self::of_store(rand::random(), None))
            .after(0)
            .with_token(admin_token)
    }

    /// For the next order, which also comes after this `serial`.
    pub fn after(self, serial: u64) -> Self {
        let now_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        Self {
            order: now_ms.max(self.order.max(serial).saturating_add(1)),
            is_repair: false,
            ..self
        }
    }

    pub fn with_token(&self, admin_token: Option<&str>) -> Result<Self> {
        let public = pair(&self.salt, admin_token)?.public_key().as_ref().to_vec();
        let is_change = !self.public.is_empty() && public != self.public;
        let token_since = if is_change { self.order } else { self.token_since };
        Ok(Self { public, token_since, ..*self })
    }

    pub fn id(&self) -> StoreId {
        self.salt
    }

    /// Whether the two are of one store and one token.
    pub fn is_like(&self, other: &Self) -> bool {
        self.public == other.public
    }

    pub fn can_sign(&self, admin_token: Option<&str>) -> bool {
        self.signer(admin_token).is_ok_and(|it| it.keys.public_key().as_ref() == self.public)
    }

    /// Without the token that the key was made from, no server will heed what it signs.
    pub fn signer(&self, admin_token: Option<&str>) -> Result<Signer> {
        let mut keys = pair(&self.salt, admin_token)?;
        if keys.public_key().as_ref() != self.public {
            keys = pair(&self.salt, None)?;
        }
        Ok(Signer { keys })
    }

    pub(crate) fn verify<T: DeserializeOwned>(&self, signed: &[u8]) -> Option<T> {
        let (signature, json) = signed.split_at_checked(SIGNATURE_BYTES)?;
        self.has_signed(json, signature).then(|| serde_json::from_slice(json).ok())?
    }

    fn has_signed(&self, text: &[u8], signature: &[u8]) -> bool {
        UnparsedPublicKey::new(&ED25519, &self.public).verify(text, signature).is_ok()
    }
}

pub struct Signer {
    keys: Ed25519KeyPair,
}

impl Signer {
    pub(crate) fn sign(&self, value: &impl Serialize) -> Result<Arc<[u8]>> {
        let json = serde_json::to_vec(value)?;
        Ok([self.keys.sign(&json).as_ref(), &json].concat().into())
    }
}

/// A value's JSON, with its signature.
#[derive(Clone, Serialize, Deserialize)]
pub struct Signed {
    json: String,
    signature: String,
}

impl Signed {
    pub fn new(value: &impl Serialize, signer: &Signer) -> Result<Self> {
        let json = serde_json::to_string(value)?;
        Ok(Self { signature: hex::encode(signer.keys.sign(json.as_bytes())), json })
    }

    /// Whoever signed it.
    pub fn read<T: DeserializeOwned>(&self) -> Option<T> {
        serde_json::from_str(&self.json).ok()
    }

    pub fn is_by(&self, key: &StoreKey) -> bool {
        hex::decode(&self.signature).is_ok_and(|it| key.has_signed(self.json.as_bytes(), &it))
    }
}

fn pair(salt: &StoreId, admin_token: Option<&str>) -> Result<Ed25519KeyPair> {
    /// One order signs many times, so the slow seeds are kept.
    static SEEDS: Mutex<BTreeMap<(StoreId, String), [u8; 32]>> = Mutex::new(BTreeMap::new());
    let (rounds, token) = admin_token.map_or((NonZeroU32::MIN, "none"), |token| (ROUNDS, token));
    let seed = *SEEDS.lock().unwrap().entry((*salt, token.into())).or_insert_with(|| {
        let mut seed = [0; 32];
        pbkdf2::derive(pbkdf2::PBKDF2_HMAC_SHA256, rounds, salt, token.as_bytes(), &mut seed);
        seed
    });
    Ok(Ed25519KeyPair::from_seed_unchecked(&seed)?)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::records::Epoch;

    const ADMIN: Option<&str> = Some("an admin token that is long enough");

    #[test]
    fn a_member_that_has_read_the_store_cannot_recall_without_the_admin_token() {
        let key = StoreKey::for_next_order(None, ADMIN).unwrap();
        let epoch = |token| key.signer(token).unwrap().sign(&Epoch::default()).unwrap();
        assert!(
            key.verify::<Epoch>(&epoch(ADMIN)).is_some()
                && key.verify::<Epoch>(&epoch(None)).is_none()
        );
        assert!(
            key.verify::<Epoch>(&epoch(Some("a guess that is just as long as that"))).is_none()
        );
    }
}
