#include "cluster/ledger/batch_book.h"

#include <algorithm>

namespace tidecp::ledger {
namespace {

void join_adjacent(std::vector<Account>& accounts) {
  std::ranges::sort(accounts, {}, &Account::first);
  std::vector<Account> joined;
  for (const Account& account : accounts) {
    if (joined.empty() || joined.back().last + 1 != account.first) {
      joined.push_back(account);
    } else {
      joined.back().last = account.last;
      joined.back().entries += account.entries;
      joined.back().digest += account.digest;
    }
  }
  accounts = std::move(joined);
}

}  // namespace

std::optional<Admission> BatchBook::find(const BatchId& id) const {
  if (!covers(admitted, id)) return std::nullopt;
  if (const auto producer = remembered.find(id.producer); producer != remembered.end()) {
    if (const auto batch = producer->second.find(id.seq); batch != producer->second.end()) {
      return Admission{batch->second.version, batch->second.digest};
    }
  }
  return Admission{forgotten_through};
}

std::vector<Account> BatchBook::accounts(const std::string& producer) const {
  std::vector<Account> all;
  if (const auto old = forgotten.find(producer); old != forgotten.end()) all = old->second;
  if (const auto batches = remembered.find(producer); batches != remembered.end()) {
    for (const auto& [seq, batch] : batches->second) {
      all.push_back({seq, seq, batch.entries, batch.digest});
    }
  }
  std::ranges::sort(all, {}, &Account::first);
  return all;
}

bool BatchBook::admit(const BatchStub& batch, Version version, size_t remember) {
  if (covers(admitted, batch.id)) return false;
  insert(admitted, batch.id);
  remembered[batch.id.producer][batch.id.seq] = {version, batch.digest, batch.entries};
  ++count;
  if (++remembered_count > remember + remember / 4) forget_oldest(remember);
  return true;
}

void BatchBook::forget_oldest(size_t keep) {
  std::vector<Version> versions;
  for (const auto& [producer, batches] : remembered) {
    for (const auto& [seq, batch] : batches) versions.push_back(batch.version);
  }
  const auto oldest_kept = versions.end() - static_cast<ptrdiff_t>(keep);
  std::ranges::nth_element(versions, oldest_kept);
  forgotten_through = std::max(forgotten_through, *oldest_kept - 1);
  for (auto& [producer, batches] : remembered) {
    const size_t before = batches.size();
    absl::erase_if(batches, [&](const auto& entry) {
      const auto& [seq, batch] = entry;
      if (batch.version > forgotten_through) return false;
      forgotten[producer].push_back({seq, seq, batch.entries, batch.digest});
      return true;
    });
    if (batches.size() < before) join_adjacent(forgotten[producer]);
    remembered_count -= before - batches.size();
  }
  std::erase_if(remembered, [](const auto& producer) { return producer.second.empty(); });
}

}  // namespace tidecp::ledger
