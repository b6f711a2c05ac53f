#pragma once

#include "base/team.h"

namespace tidecp::patterns {

// The root's sum of all members' values. Each member decodes only what it is sent.
template <class Value>
Value reduce(Team& team, Value mine, auto add) {
  const auto message = [&] { return team.is_root() ? Bytes() : wire::encode(mine); };
  team.reduce(message(), [&](BytesView /*earlier*/, BytesView later) {
    add(mine, wire::decode_message<Value>(later));
    return message();
  });
  return team.is_root() ? std::move(mine) : Value();
}

}  // namespace tidecp::patterns
