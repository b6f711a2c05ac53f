#pragma once

#include <span>

#include "cluster/ledger/catalog.h"
#include "tensor/entries/entries.h"

namespace tidecp::intake {

// A stripe's bytes: a format number, then each batch's encoded entries.
Bytes pack_stripe(std::span<const BytesView> batches);

// The encoded entries of the batches that count. They borrow from `bytes`. Throws kCorrupt.
std::vector<BytesView> unpack_stripe(BytesView bytes, const ledger::Stripe& stripe);

}  // namespace tidecp::intake
