#pragma once

// A node's answers to a backup. They need the node's lock, and may wait.

#include "backup/messages.h"
#include "engine/attempt/site.h"

namespace tidecp::backup {

BeginBackup::Reply answer(const engine::Site& site, const BeginBackup& request);
Identify::Reply answer(const engine::Site& site, const Identify& request);
Bytes answer(const engine::Site& site, const ReadObject& request);
ReadLog::Reply answer(const engine::Site& site, const ReadLog& request);
bool answer(const engine::Site& site, const Renew& request);
bool answer(const engine::Site& site, const End& request);

// While this node leads, ends the transfers whose commands have gone silent. A restore that has
// been applied holds nothing, and stays so that its command can be run again.
[[noreturn]] void end_silent_transfers(const engine::Site& site);

// The error for a transfer that the ledger does not have.
Error transfer_is_over();

}  // namespace tidecp::backup
