//! Shows a server that a recall comes from somebody who may change its store, and is not an old one.
//!
//! Every member can read the store, so the key that signs is made from the admin token too. Where
//! there is no such token, whoever can read the store can also write it.

use std::num::NonZeroU32;
use std::time::SystemTime;

use anyhow::Result;
use aws_lc_rs::pbkdf2;
use aws_lc_rs::signature::{ED25519, Ed25519KeyPair, KeyPair, UnparsedPublicKey};
use serde::{Deserialize, Serialize};
use tailcut_core::Digest;
use tailcut_core::protocol::Recall;

/// A member could try guesses at the token against the public key, so each is made slow.
const ROUNDS: NonZeroU32 = NonZeroU32::new(100_000).unwrap();
/// A shorter token might be guessed all the same, and that would give away far more than recalls.
const SHORTEST_TOKEN: usize = 24;

/// It lies in the section `lasting`, and every command writes it along with its order.
#[derive(Clone, Serialize, Deserialize)]
pub struct RecallKey {
    salt: [u8; 16],
    public: Vec<u8>,
    /// Grows with every order, since one may bring back what was recalled. It keeps up with the
    /// clock, so that it also grows past those that a restored store has forgotten.
    order: u64,
}

impl RecallKey {
    pub const KEY: &str = "recalls";

    pub fn parse(json: Option<&String>) -> Option<Self> {
        serde_json::from_str(json?).ok()
    }

    pub fn for_next_order(last: Option<Self>, admin_token: Option<&str>) -> Result<Self> {
        let (salt, last) = last.map_or_else(|| (rand::random(), 0), |it| (it.salt, it.order));
        let now_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        let public = pair(&salt, admin_token)?.public_key().as_ref().to_vec();
        Ok(Self { salt, public, order: now_ms.max(last.saturating_add(1)) })
    }

    /// Without the token that the key was made from, no server will heed them.
    pub fn sign(&self, bundles: &[Digest], admin_token: Option<&str>) -> Result<Vec<Recall>> {
        let mut signer = pair(&self.salt, admin_token)?;
        if signer.public_key().as_ref() != self.public {
            signer = pair(&self.salt, None)?;
        }
        let sign = |&bundle: &Digest| {
            let signature = signer.sign(&text(bundle, self.order)).as_ref().try_into()?;
            Ok(Recall { bundle, order: self.order, signature })
        };
        bundles.iter().map(sign).collect()
    }

    pub fn vouches_for(&self, Recall { bundle, order, signature }: &Recall) -> bool {
        let public = UnparsedPublicKey::new(&ED25519, &self.public);
        *order >= self.order && public.verify(&text(*bundle, *order), signature).is_ok()
    }
}

fn pair(salt: &[u8], admin_token: Option<&str>) -> Result<Ed25519KeyPair> {
    let admin_token = admin_token.filter(|token| token.len() >= SHORTEST_TOKEN);
    let (rounds, token) = admin_token.map_or((NonZeroU32::MIN, "none"), |token| (ROUNDS, token));
    let mut seed = [0; 32];
    pbkdf2::derive(pbkdf2::PBKDF2_HMAC_SHA256, rounds, salt, token.as_bytes(), &mut seed);
    Ok(Ed25519KeyPair::from_seed_unchecked(&seed)?)
}

fn text(bundle: Digest, order: u64) -> Vec<u8> {
    [&bundle.0[..], &order.to_le_bytes()].concat()
}

#[cfg(test)]
mod tests {
    use super::*;

    const ADMIN: Option<&str> = Some("an admin token that is long enough");

    fn recall(key: &RecallKey, token: Option<&str>) -> Recall {
        key.sign(&[Digest([1; 32])], token).unwrap()[0]
    }

    #[test]
    fn a_member_that_has_read_the_store_cannot_recall_without_the_admin_token() {
        let key = RecallKey::for_next_order(None, ADMIN).unwrap();
        assert!(key.vouches_for(&recall(&key, ADMIN)));
        assert!(!key.vouches_for(&recall(&key, None)));
        assert!(!key.vouches_for(&recall(&key, Some("a guess that is just as long as that"))));
    }

    #[test]
    fn the_key_gives_no_way_to_test_guesses_at_a_short_token() {
        let key = RecallKey::for_next_order(None, Some("hunter2")).unwrap();
        for guess in ["hunter1", "hunter2"] {
            assert_eq!(pair(&key.salt, Some(guess)).unwrap().public_key().as_ref(), key.public);
        }
        assert!(key.vouches_for(&recall(&key, Some("hunter2"))));
    }

    #[test]
    fn a_recall_is_good_for_no_other_bundle_and_after_no_later_order() {
        let key = RecallKey::for_next_order(None, None).unwrap();
        let later = RecallKey::for_next_order(Some(key.clone()), None).unwrap();
        let heard = recall(&key, None);
        assert!(key.vouches_for(&heard) && key.vouches_for(&recall(&later, None)));
        assert!(!key.vouches_for(&Recall { bundle: Digest([2; 32]), ..heard }));
        assert!(!later.vouches_for(&heard));
        assert!(!later.vouches_for(&Recall { order: later.order, ..heard }));
    }
}
