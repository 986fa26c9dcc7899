//! What a job may read and write, and the kernel's enforcement of that. `docs/security.md` has the threat model.
//!
//! The user's [`Grants`] and this machine's private places make a [`Policy`]. The launcher holds each file request
//! against it. A process that runs the job's code, be it a rank, a script or a command, enters a [`Sandbox`] made of it.

mod data_folders;
mod defaults;
mod filter;
mod groups;
mod late_covers;
mod listing;
mod mounts;
mod name_locks;
pub mod path_bytes;
mod policy;
mod private_files;
mod proc_links;
mod process;
mod ruleset;
mod standard_input;
mod subprocess;
mod system_v;
mod temporary;

pub use data_folders::{DATA_MARK, data_folders_in_use, is_local_pools};
pub use defaults::{HIDE_LINKS, LOCAL_POOL_PREFIX, folder_of_jobs, software};
pub use groups::Groups;
pub use late_covers::hide_from_running_jobs;
pub use name_locks::NameLocks;
pub use policy::{Access, Grants, OWN_PREFIX, Policy, RECORD_LINKS, resolved};
pub use private_files::{PrivatePaths, Searches};
pub use process::{Sandbox, Support, UNCONFINED_GRANT, without_loader_settings};
pub use standard_input::{read_only_view, standard_input};
pub use system_v::{Ruling, SYSTEM_V_GRANT, SystemV, SystemVTarget};
pub use temporary::{OwnFolders, TemporaryFolders, Tmp};
