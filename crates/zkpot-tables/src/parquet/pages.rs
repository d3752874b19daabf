//! Skips data pages without values, which the `parquet` crate takes for the end of a column.

use parquet::column::page::{Page, PageMetadata, PageReader};
use parquet::errors::Result;

pub(super) struct NonEmptyPages(pub Box<dyn PageReader>);

impl Iterator for NonEmptyPages {
    type Item = Result<Page>;

    fn next(&mut self) -> Option<Self::Item> {
        let is_empty = |page: &Page| page.is_data_page() && page.num_values() == 0;
        self.0.find(|page| !page.as_ref().is_ok_and(is_empty))
    }
}

impl PageReader for NonEmptyPages {
    fn get_next_page(&mut self) -> Result<Option<Page>> {
        self.next().transpose()
    }

    fn peek_next_page(&mut self) -> Result<Option<PageMetadata>> {
        self.0.peek_next_page()
    }

    fn skip_next_page(&mut self) -> Result<()> {
        self.0.skip_next_page()
    }
}
