//! A layout in a form that can be sent, so that the target of a one-sided call can walk it.

use std::rc::Rc;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::layout::Shape;
use super::{Block, Element, Layout};

/// The nodes of a layout's tree. Each names only earlier ones, and the last is the whole.
#[derive(Serialize, Deserialize)]
pub struct Description(Vec<Node>);

#[derive(Serialize, Deserialize)]
enum Node {
    Basic(Element, usize),
    /// The offset, count, stride and node of each.
    Blocks(Vec<(isize, usize, isize, usize)>),
}

impl Description {
    /// Of `count` items.
    pub fn of(layout: &Rc<Layout>, count: usize) -> Description {
        let mut description = Description(Vec::new());
        description.add_blocks(&[Block::array(0, count, layout)], &mut FxHashMap::default());
        description
    }

    /// `known` has the nodes of the layouts that are described already, since many blocks may share one.
    fn add_blocks(&mut self, blocks: &[Block], known: &mut FxHashMap<*const Layout, usize>) {
        let describe = |block: &Block| {
            let node = known.get(&Rc::as_ptr(&block.of)).copied().unwrap_or_else(|| {
                match &block.of.shape {
                    Shape::Basic(element, parts) => self.0.push(Node::Basic(*element, *parts)),
                    Shape::Blocks(blocks) => self.add_blocks(blocks, known),
                }
                known.insert(Rc::as_ptr(&block.of), self.0.len() - 1);
                self.0.len() - 1
            });
            (block.offset, block.count, block.stride, node)
        };
        let blocks = blocks.iter().map(describe).collect();
        self.0.push(Node::Blocks(blocks));
    }

    /// One item of this has the same bytes, in the same order, as the items that were described.
    pub fn layout(&self) -> Rc<Layout> {
        let mut layouts: Vec<Rc<Layout>> = Vec::with_capacity(self.0.len());
        for node in &self.0 {
            layouts.push(match node {
                Node::Basic(element, parts) => Layout::basic(*element, *parts),
                Node::Blocks(blocks) => Layout::of(blocks.iter().map(|&(offset, count, stride, of)| Block {
                    offset,
                    count,
                    stride,
                    of: layouts[of].clone(),
                })),
            });
        }
        layouts.pop().expect("a description has a node for the whole")
    }
}
