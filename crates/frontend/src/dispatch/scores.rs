//! Which copies of a version may serve, when servers have loaded it for different known answers.

use std::collections::{BTreeSet, HashMap};

use tailcut_fleet::AnswersId;

/// By digest, the scores that this frontend gives.
#[derive(Clone, Default, PartialEq)]
pub struct Scores(HashMap<String, Chosen>);

#[derive(Clone, PartialEq)]
struct Chosen {
    answers: AnswersId,
    /// Those and all others for which some copy has had the same bits.
    alike: BTreeSet<AnswersId>,
}

impl Scores {
    /// A version changes to its `latest` answers once one of the `copies` has reproduced them, so that it
    /// does not pause if its scores stay the same. If a server has missed them, it changes at once.
    pub fn follow<'a>(
        &self,
        latest: impl Iterator<Item = (&'a str, (&'a AnswersId, bool))>,
        copies: impl Iterator<Item = (&'a str, &'a [AnswersId])>,
    ) -> Self {
        let mut by_digest = HashMap::<_, BTreeSet<_>>::new();
        for (digest, ids) in copies {
            by_digest.entry(digest).or_default().insert(ids);
        }
        let choose = |(digest, (latest, were_missed)): (&str, (&AnswersId, bool))| {
            let copies = || by_digest.get(digest).into_iter().flatten();
            let may_wait = !were_missed && !copies().any(|it| it.contains(latest));
            let before = self.0.get(digest).filter(|_| may_wait);
            let answers = before.map_or(latest, |it| &it.answers).clone();
            let alike = copies().filter(|it| it.contains(&answers)).flat_map(|it| it.to_vec());
            (digest.to_owned(), Chosen { alike: alike.collect(), answers })
        };
        Self(latest.map(choose).collect())
    }

    /// Whether a copy that has `reproduced` these gives them.
    pub fn are_given_by(&self, digest: &str, reproduced: &[AnswersId]) -> bool {
        self.0.get(digest).is_none_or(|it| reproduced.iter().any(|id| it.alike.contains(id)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each step has the latest answers, which are in capitals if they were missed, and what each copy has
    /// reproduced. Returns the copies that are used at each step.
    fn used<const N: usize>(steps: [(char, &str); N]) -> [String; N] {
        let id = |it: char| AnswersId::of(Some(&it.to_lowercase().to_string()));
        let mut scores = Scores::default();
        steps.map(|(latest, copies)| {
            let ids = |copy: &str| Vec::from_iter(copy.chars().map(id));
            let all = Vec::from_iter(copies.split(' ').map(ids));
            let latest = (&id(latest), latest.is_uppercase());
            scores = scores.follow([("", latest)].into_iter(), all.iter().map(|it| ("", &**it)));
            Vec::from_iter(copies.split(' ').filter(|it| scores.are_given_by("", &ids(it))))
                .join(" ")
        })
    }

    #[test]
    fn the_old_scores_end_with_the_first_new_copy_and_do_not_come_back_when_it_leaves() {
        assert_eq!(
            used([('a', "a a"), ('b', "a a"), ('b', "a b"), ('b', "a")]),
            ["a a", "a a", "b", ""]
        );
    }

    #[test]
    fn a_copy_with_the_same_bits_serves_on() {
        assert_eq!(used([('a', "a a"), ('b', "a ab"), ('B', "a ab")]), ["a a", "a ab", "a ab"]);
    }

    #[test]
    fn answers_that_were_missed_end_the_old_scores_at_once() {
        assert_eq!(used([('a', "a"), ('B', "a")]), ["a", ""]);
    }

    #[test]
    fn a_new_frontend_gives_only_the_latest_scores() {
        assert_eq!(used([('b', "a"), ('b', "a b")]), ["", "b"]);
    }

    #[test]
    fn a_copy_that_missed_a_restore_stays_out_through_the_next_recording() {
        assert_eq!(used([('b', "b b"), ('a', "a b"), ('c', "ac b")]), ["b b", "a", "ac"]);
    }
}
