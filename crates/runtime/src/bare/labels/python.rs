//! Python's literals of strings and numbers. The crates that parse them forget how a number was
//! typed, or bring in the whole language (journal 3081).

use super::tree::Tree;

const MOST_DEPTH: usize = 16;

impl Tree {
    /// The list, tuple, set or map in JSON or Python that is all of the text.
    pub fn literal(text: &str) -> Option<Self> {
        let text = Some(text.trim()).filter(|it| it.starts_with(['[', '{', '(']))?;
        Self::json(text).ok().or_else(|| parse(text))
    }
}

/// `None` unless all of the text is one literal.
pub fn parse(text: &str) -> Option<Tree> {
    let mut rest = Rest(text);
    rest.value(0).filter(|_| rest.skip_blanks().is_empty())
}

struct Rest<'a>(&'a str);

impl<'a> Rest<'a> {
    fn skip_blanks(&mut self) -> &'a str {
        while let Some(comment) = self.0.trim_start().strip_prefix('#') {
            self.0 = comment.split_once('\n').map_or("", |it| it.1);
        }
        self.0 = self.0.trim_start();
        self.0
    }

    fn take(&mut self, token: &str) -> bool {
        self.skip_blanks().strip_prefix(token).map(|rest| self.0 = rest).is_some()
    }

    fn cut(&mut self, length: usize) -> Option<&'a str> {
        let (taken, rest) = self.0.split_at_checked(length)?;
        self.0 = rest;
        Some(taken)
    }

    fn value(&mut self, depth: usize) -> Option<Tree> {
        let brackets = [("[", "]"), ("(", ")"), ("{", "}")];
        let Some((_, close)) =
            brackets.into_iter().find(|it| depth < MOST_DEPTH && self.take(it.0))
        else {
            return self.scalar().map(Tree::Text);
        };
        let (mut items, mut pairs) = (Vec::new(), Vec::new());
        while !self.take(close) {
            let item = self.value(depth + 1)?;
            match close == "}" && self.take(":") {
                true => pairs.push((item, self.value(depth + 1)?)),
                false => items.push(item),
            }
            if !self.take(",") && !self.0.starts_with(close) {
                return None;
            }
        }
        Some(match close {
            "}" if items.is_empty() => Tree::Map(pairs),
            "}" => Tree::Other("a set, which has no order,".into()),
            _ => Tree::List(items),
        })
    }

    fn scalar(&mut self) -> Option<String> {
        let Some(open) = ["'", "\"", "u'", "u\""].into_iter().find(|it| self.take(it)) else {
            let end = self.0.find(|it: char| !it.is_ascii_digit() && !"+-.e".contains(it))?;
            return self.cut(end).filter(|it| it.parse::<f64>().is_ok()).map(String::from);
        };
        let mut text = String::new();
        loop {
            text.push_str(self.cut(self.0.find(['\\', '\n', '\'', '"'])?)?);
            match self.cut(1)? {
                "\n" => return None,
                "\\" => text.push(self.escaped()?),
                quote if open.ends_with(quote) => return Some(text),
                quote => text.push_str(quote),
            }
        }
    }

    /// Each escape that `repr` writes.
    fn escaped(&mut self) -> Option<char> {
        let digits = match self.cut(1)? {
            "x" => 2,
            "u" => 4,
            "U" => 8,
            "n" => return Some('\n'),
            "r" => return Some('\r'),
            "t" => return Some('\t'),
            itself => return itself.chars().find(|it| ['\\', '\'', '"'].contains(it)),
        };
        char::from_u32(u32::from_str_radix(self.cut(digits)?, 16).ok()?)
    }
}
