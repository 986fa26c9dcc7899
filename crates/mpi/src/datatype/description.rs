//! A layout in a form that can be sent, so that the target of a one-sided call can walk it.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::layout::Shape;
use super::{Block, Element, Layout};
use crate::handles::Global;

/// The nodes of a layout's tree. Each names only earlier ones, and the last is the whole.
#[derive(Default, Serialize, Deserialize)]
struct Description(Vec<Node>);

/// Programs use a few small types over and over, so an encoding of up to this size is decoded once.
const CACHED_BYTES: usize = 4 << 10;
const CACHED_LAYOUTS: usize = 256;

static DECODED: Global<RefCell<BTreeMap<Vec<u8>, Rc<Layout>>>> = Global::new(RefCell::new(BTreeMap::new()));

#[derive(Serialize, Deserialize)]
enum Node {
    Basic(Element, usize),
    /// The offset, count, stride and node of each.
    Blocks(Vec<(isize, usize, isize, usize)>),
}

pub fn encode(layout: &Rc<Layout>) -> Vec<u8> {
    let mut description = Description::default();
    description.add_blocks(&[Block::array(0, 1, layout)], &mut FxHashMap::default());
    postcard::to_stdvec(&(description, layout.extent())).expect("numbers can be encoded")
}

/// A layout with the same bytes, in the same order, and the same extent as the one that was encoded.
pub fn decode(encoded: &[u8]) -> Rc<Layout> {
    let mut decoded = DECODED.borrow_mut();
    if let Some(layout) = decoded.get(encoded) {
        return layout.clone();
    }
    let (description, extent): (Description, isize) = postcard::from_bytes(encoded).expect("`encode` made it");
    let layout = description.layout().resized(0, extent);
    if decoded.len() == CACHED_LAYOUTS {
        decoded.clear();
    }
    decoded.extend((encoded.len() <= CACHED_BYTES).then(|| (encoded.to_vec(), layout.clone())));
    layout
}

impl Description {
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

    fn layout(&self) -> Rc<Layout> {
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
