#include "cluster/ledger/batch_book.h"

#include <algorithm>
#include <ranges>

namespace tidecp::ledger {
namespace {

// Batches are forgotten at the end of each period, and this many periods make up the newest ones.
constexpr uint64_t kNewestPeriods = 4;

uint64_t period_length(const Policy& policy) { return policy.newest_batches / kNewestPeriods; }

void append_joined(std::vector<Account>& accounts, const Account& next) {
  if (accounts.empty() || accounts.back().last + 1 != next.first) {
    accounts.push_back(next);
    return;
  }
  accounts.back().last = next.last;
  accounts.back().entries += next.entries;
  accounts.back().digest += next.digest;
}

Account account_of(const Admission& batch) {
  return {batch.seq, batch.seq, batch.entries, batch.digest};
}

void forget_oldest(BatchBook::Producer& producer, uint64_t batches) {
  std::vector<Account> accounts = std::exchange(producer.forgotten, {});
  for (BatchPage& page : producer.pages) {
    if (batches == 0) break;
    for (const Admission& batch : std::exchange(page, {.period = page.period}).batches()) {
      if (batches == 0) {
        page.append(batch);
      } else {
        append_joined(accounts, account_of(batch));
        --batches;
      }
    }
  }
  std::erase_if(producer.pages, [](const BatchPage& page) { return page.size == 0; });
  std::ranges::sort(accounts, {}, &Account::first);
  for (const Account& account : accounts) append_joined(producer.forgotten, account);
}

// The most that each may keep so that all together stay within the budget.
uint64_t fair_share(std::vector<uint64_t> wanted, uint64_t budget) {
  std::ranges::sort(wanted);
  for (size_t i = 0; i < wanted.size(); ++i) {
    const uint64_t share = budget / (wanted.size() - i);
    if (wanted[i] > share) return share;
    budget -= wanted[i];
  }
  return UINT64_MAX;
}

}  // namespace

std::optional<Admission> BatchBook::find(const BatchId& id) const {
  if (!covers(admitted, id)) return std::nullopt;
  for (const BatchPage& page : std::views::reverse(producers.at(id.producer).pages)) {
    if (id.seq < page.least_seq || id.seq > page.greatest_seq) continue;
    for (const Admission& batch : page.batches()) {
      if (batch.seq == id.seq) return batch;
    }
  }
  return std::nullopt;
}

std::vector<Account> BatchBook::accounts(const std::string& producer) const {
  const auto found = producers.find(producer);
  if (found == producers.end()) return {};
  std::vector<Account> all = found->second.forgotten;
  for (const BatchPage& page : found->second.pages) {
    std::ranges::transform(page.batches(), std::back_inserter(all), account_of);
  }
  std::ranges::sort(all, {}, &Account::first);
  return all;
}

SeqRanges BatchBook::ranges_in(Version version, const std::string& producer) const {
  const auto known = admitted.find(producer);
  if (known == admitted.end()) return {};
  SeqRanges seqs = known->second;
  for (const BatchPage& page : std::views::reverse(producers.at(producer).pages)) {
    if (page.last_version <= version) break;
    if (page.first_version > version && !page.has_gaps()) {
      erase(seqs, page.least_seq, page.greatest_seq);
      continue;
    }
    const std::vector<Admission> batches = page.batches();
    for (const Admission& batch : std::views::reverse(batches)) {
      if (batch.version > version) erase(seqs, batch.seq, batch.seq);
    }
  }
  return seqs;
}

std::string BatchBook::objection(const BatchId& id, const Policy& policy) const {
  if (covers(admitted, {id.producer, id.seq - 1}) || covers(admitted, {id.producer, id.seq + 1})) {
    return {};
  }
  const auto known = admitted.find(id.producer);
  const size_t own = known == admitted.end() ? 0 : known->second.size();
  const bool full = ranges >= policy.most_ranges;
  if (own == 0 && full) {
    return fmt::format(
        "the cluster has its limit of {} producers and ranges of seq: send this batch as the next "
        "of a producer that it knows, or use a cursor",
        policy.most_ranges);
  }
  if (own < (full ? policy.assured_ranges_of_producer : policy.most_ranges_of_producer)) return {};
  return fmt::format(
      "{} has {} separate ranges of seq, and may start no more: number its batches consecutively, "
      "going on from {}",
      id.producer, own, known->second.back().second + 1);
}

bool BatchBook::admit(const BatchStub& batch, Version version, Version oldest,
                      const Policy& policy) {
  if (covers(admitted, batch.id)) return false;
  SeqRanges& seqs = admitted[batch.id.producer];
  ranges -= seqs.size();
  insert(seqs, batch.id.seq);
  ranges += seqs.size();
  append(producers[batch.id.producer].pages, count++ / period_length(policy),
         {batch.id.seq, version, batch.digest, batch.entries, batch.rows});
  senders.note(version, batch.id.producer);
  if (count % period_length(policy) == 0) forget_old(oldest, policy);
  return true;
}

void BatchBook::renumber(Version last, Version next) {
  for (Producer& producer : std::views::values(producers)) {
    for (BatchPage& page : std::views::reverse(producer.pages)) {
      if (page.last_version <= last) break;
      for (Admission batch : std::exchange(page, {.period = page.period}).batches()) {
        if (batch.version > last) batch.version = next;
        page.append(batch);
      }
    }
  }
}

void BatchBook::forget_old(Version oldest, const Policy& policy) {
  const uint64_t period = count / period_length(policy);
  std::vector<uint64_t> old;
  for (const Producer& producer : std::views::values(producers)) {
    uint64_t& batches = old.emplace_back();
    for (const BatchPage& page : producer.pages) {
      if (page.period + kNewestPeriods >= period || page.last_version > oldest) break;
      batches += page.size;
    }
  }
  const uint64_t share = fair_share(old, policy.older_batches);
  auto batches = old.begin();
  for (Producer& producer : std::views::values(producers)) {
    if (*batches > share) forget_oldest(producer, *batches - share);
    ++batches;
  }
}

Flaw BatchBook::flaw(const State& /*state*/) const {
  if (producers.size() != admitted.size()) return "each producer has both ids and receipts";
  return admitted.size() <= ranges && ranges <= count ? "" : "each range of seq has a batch";
}

}  // namespace tidecp::ledger
