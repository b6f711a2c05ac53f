#pragma once

// A check as the engine's audits call it.

#include "cp/search/check.h"

namespace tidecp::cp {

enum class Depth : uint8_t { kProbe, kLook };

inline Model audit(Context context, const Model& model, const tensor::Cells& all,
                   const tensor::Cells& recent, Depth depth, uint64_t seed) {
  return with_check(
      model,
      check_model(context, model, depth == Depth::kLook ? all : tensor::Cells(), recent, seed));
}

inline Model with_audit(Model live, const Accounts& audited, std::shared_ptr<const Watch> watch) {
  return with_check(std::move(live), {audited, std::move(watch)});
}

}  // namespace tidecp::cp
