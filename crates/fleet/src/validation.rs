//! Limits on what comes from users and from the store.

/// Names of nodes and models become keys and file names.
pub fn check_name(name: &str) -> anyhow::Result<()> {
    let allowed = |c: char| c.is_ascii_alphanumeric() || "._-:[]".contains(c);
    anyhow::ensure!(
        (1..=200).contains(&name.len()) && !name.starts_with('.') && name.chars().all(allowed),
        "`{name}` cannot be a name\n\
         hint: use up to 200 letters, digits, `.`, `_` and `-`, not starting with `.`"
    );
    Ok(())
}

/// The nearest share to a number from the store. Minus zero is none: dividing by it changes a sign.
pub fn as_share(number: f64) -> f64 {
    if number > 0.0 { number.min(1.0) } else { 0.0 }
}
