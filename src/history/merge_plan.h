#pragma once

#include "cluster/ledger/history_view.h"
#include "history/policy.h"

namespace tidecp::history {

// Which packs of one block to write anew, as fewer packs or files. A large pack takes in only those
// that share a time with it. Packs up to the serial `settled` have been there for `merge_after`.
std::vector<ledger::Pack> choose_merge(std::vector<ledger::Pack> packs, ledger::Serial settled,
                                       const Policy& policy);

}  // namespace tidecp::history
