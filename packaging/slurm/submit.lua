-- pagelend's part of Slurm's job_submit.lua. docs/slurm.md shows how to call it.
--
-- A job that asks for more memory than a node has gets the whole node's, and may borrow the rest.
-- A job that may borrow takes a licence for each megabyte, local or borrowed, since what it takes on
-- its own node can no longer be lent either.

local pagelend = {}

local UNITS = { K = 1 / 1024, M = 1, G = 1024, T = 1024 * 1024 }
local MOST_LICENCES = 2147483647

local function megabytes(size)
  local number, unit = tostring(size):upper():match("^([%d.]+) ?([KMGT]?)I?B?$")
  assert(tonumber(number or ""), "pagelend: write a size like 62G, not " .. tostring(size))
  return math.ceil(number * (UNITS[unit] or 1))
end

local function whole(number)
  return string.format("%.0f", number)
end

-- Slurm gives a count that was not set as one of its type's highest numbers.
local function count(value, unset)
  return value and value > 0 and value < unset and value or nil
end

-- The memory and the CPUs of a node of the job's partitions, or nil unless all of them are paged.
local function node_size(job, partitions, nodes)
  local names, least, cpus = job.partition, nil, 1
  for name, partition in pairs(partitions) do
    if not names and partition.flag_default == 1 then names = name end
  end
  for name in (names or ""):gmatch("[^,]+") do
    if not nodes[name] then return nil end
    least = math.min(least or math.huge, megabytes(nodes[name]))
    local known = partitions[name]
    cpus = math.max(cpus, known and known.total_nodes > 0 and known.total_cpus / known.total_nodes or math.huge)
  end
  return least, cpus
end

-- The memory that the job asks for on each node, and its tasks there if that depends on them.
-- Tasks count only as far as the job makes them share a node. Slurm spreads the others.
local function asked_memory(job, all_tasks, nodes, node_cpus)
  if not job.min_mem_per_cpu then return job.min_mem_per_node end
  local tasks = count(job.ntasks_per_node, slurm.NO_VAL16)
    or math.ceil((all_tasks or 1) / (count(job.max_nodes, slurm.NO_VAL) or nodes or math.huge))
  tasks = math.max(math.min(tasks, all_tasks or tasks), 1)
  local cpus = (count(job.cpus_per_task, slurm.NO_VAL16) or 1) * tasks
  local is_exclusive = job.shared == 0
  if is_exclusive and (node_cpus or math.huge) < math.huge then cpus = math.max(cpus, math.floor(node_cpus)) end
  return job.min_mem_per_cpu * math.max(cpus, count(job.pn_min_cpus, slurm.NO_VAL16) or 1), tasks
end

local function fewest_nodes(job, all_tasks, nodes, node_cpus)
  local tasks = count(job.ntasks_per_node, slurm.NO_VAL16)
    or math.max(math.floor(node_cpus / (count(job.cpus_per_task, slurm.NO_VAL16) or 1)), 1)
  local needed = math.min(math.ceil((all_tasks or 1) / tasks), count(job.max_nodes, slurm.NO_VAL) or math.huge)
  return math.max(nodes or 1, needed)
end

-- The CPUs of a node that the job's tasks can surely use. A core may have two threads, and a node one socket.
local function usable_cpus(job, node_cpus)
  local on_socket = count(job.ntasks_per_socket, slurm.NO_VAL16) or math.huge
  local spares_threads = job.threads_per_core == 1 or job.ntasks_per_core == 1
  return math.min(spares_threads and node_cpus / 2 or node_cpus, on_socket * (count(job.cpus_per_task, slurm.NO_VAL16) or 1))
end

-- Enough nodes of a range. The filter sees only a node's threads, so it allows for a task's CPU taking two,
-- and cannot tell what sockets or GPUs need. `tasks` are those whose memory was counted for one node.
local function enough_of_range(job, all_tasks, nodes, node_cpus, tasks)
  if job.tres_per_job or (job.tres_per_task or ""):find("gres") or count(job.ntasks_per_socket, slurm.NO_VAL16) then
    nodes = math.max(nodes, math.min(all_tasks or math.huge, job.max_nodes))
  end
  if tasks and all_tasks then nodes = math.max(nodes, math.min(math.ceil(all_tasks / tasks), job.max_nodes)) end
  return fewest_nodes(job, all_tasks, nodes, node_cpus / 2)
end

local function said_by_plugin(job, pattern)
  for _, entry in pairs(job.spank_job_env or {}) do
    local value = entry:match(pattern)
    if value then return value end
  end
end

local function asked_borrow(job)
  local size = said_by_plugin(job, "PAGELEND_BORROW=(%d+[KMGT])$")
  return size and megabytes(size)
end

-- Whether the plugin can tell the job's steps their CPUs' part of a node's memory. A heterogeneous `srun` would
-- take the whole for one CPU's.
local function steps_divide_memory(job)
  local is_component = (job.het_job_offset or slurm.NO_VAL) < slurm.NO_VAL
  return job.script or not is_component and said_by_plugin(job, "PAGELEND_DIVIDES=1$")
end

-- Slurm does not show --overcommit. But such a job asks for one CPU on each node, and gets the memory of one task there.
local function tasks_with_own_cpus(job, nodes)
  local all_tasks = count(job.num_tasks, slurm.NO_VAL)
  local is_overcommitted = all_tasks and job.min_cpus == (nodes or 1) and job.min_cpus < all_tasks
  if not is_overcommitted or count(job.ntasks_per_node, slurm.NO_VAL16) then return all_tasks end
end

local function with_licences(others, ours)
  local all = {}
  -- Slurm takes no choice of licences beside another, so the job gets its first choice.
  for licence in (others or ""):match("^[^|]*"):gmatch("[^,;]+") do
    if licence:match("^[^:=*]*") ~= "pagelend" then all[#all + 1] = licence end
  end
  all[#all + 1] = "pagelend:" .. ours
  return table.concat(all, ",")
end

-- Whether each node can be held to `tasks`. Slurm would round a remainder up.
local function divides(tasks, all_tasks, nodes)
  return tasks < (all_tasks or 1) and all_tasks % tasks == 0 and tasks * (nodes or 1) <= all_tasks
end

local function ask_for_each_node(job, memory, tasks, all_tasks, nodes)
  job.min_mem_per_node = memory
  -- Their memory no longer keeps the other tasks off this node.
  if tasks and divides(tasks, all_tasks, nodes) then job.ntasks_per_node = tasks end
  if tasks and job.script then job.environment.PAGELEND_SLURM_PER_CPU = "1" end
end

-- It fits a node, but not if Slurm gives it the other thread of its last core, and memory for that.
local function fits_only_unrounded(job, memory, node)
  return memory <= node and memory + job.min_mem_per_cpu > node and memory / job.min_mem_per_cpu % 2 == 1
end

-- Slurm gives no memory for a thread that the job does without. Several CPUs would then take more cores, so they
-- ask by the node.
local function keep_unrounded(job, memory, tasks, all_tasks, nodes)
  if memory == job.min_mem_per_cpu and (count(job.threads_per_core, slurm.NO_VAL16) or 1) == 1 then
    job.threads_per_core = 1
  elseif steps_divide_memory(job) and (tasks >= (all_tasks or 1) or divides(tasks, all_tasks, nodes)) then
    ask_for_each_node(job, memory, tasks, all_tasks, nodes)
  end
end

function pagelend.submit(job, partitions, site)
  local node, node_cpus = node_size(job, partitions, site.nodes)
  local nodes = count(job.min_nodes, slurm.NO_VAL)
  local all_tasks = tasks_with_own_cpus(job, nodes)
  local memory, tasks = asked_memory(job, all_tasks, nodes, node_cpus)
  local borrow = asked_borrow(job)
  if not node then return slurm.SUCCESS end
  if tasks and fits_only_unrounded(job, memory, node) then keep_unrounded(job, memory, tasks, all_tasks, nodes) end
  if not borrow and (memory or 0) <= node then return slurm.SUCCESS end

  -- The node's `memory` setting, the job's code and pagelend's own processes leave about this much.
  local resident = math.floor(math.max(math.min(node * (site.resident or 0.8), node - 64), 0))
  local here = math.min(memory and memory > 0 and memory or node, resident)
  if (memory or 0) > node then
    borrow = (borrow or 0) + memory - resident
    ask_for_each_node(job, node, tasks, all_tasks, nodes)
  end
  nodes = fewest_nodes(job, all_tasks, nodes, usable_cpus(job, node_cpus))

  local grant = "pagelend(may_borrow=" .. whole(borrow) .. "M)"
  job.admin_comment = job.admin_comment and job.admin_comment .. " " .. grant or grant
  -- For a script that starts while the controller is down. No other job's variables can be reached.
  if job.script then job.environment.PAGELEND_SLURM_BORROW = whole(borrow) .. "M" end
  if site.licences ~= false and borrow > 0 then
    -- Of a range of nodes, it gets no more than it has licences for.
    if count(job.max_nodes, slurm.NO_VAL) then
      nodes = enough_of_range(job, all_tasks, nodes, node_cpus, tasks)
      job.max_nodes = nodes
    end
    job.licenses = with_licences(job.licenses, whole(math.min((here + borrow) * nodes, MOST_LICENCES)))
  end
  return slurm.SUCCESS
end

local function may_outgrow_grant(change, job)
  local nodes = math.max(count(change.min_nodes, slurm.NO_VAL) or 0, count(change.max_nodes, slurm.NO_VAL) or 0)
  return change.min_mem_per_node or change.min_mem_per_cpu or nodes > (job.min_nodes or 1)
    or (change.req_nodes or ""):find("[,%[ ]") or count(change.min_cpus, slurm.NO_VAL)
    or count(change.num_tasks, slurm.NO_VAL) or count(change.cpus_per_task, slurm.NO_VAL16)
    or count(change.ntasks_per_node, slurm.NO_VAL16)
end

-- A user cannot jump the queue by taking the licences off a job, nor change what they were counted from.
function pagelend.modify(change, job, uid)
  local is_granted = (job.admin_comment or ""):find("pagelend(may_borrow=", 1, true)
  if uid == 0 or not (is_granted or asked_borrow(job)) then return slurm.SUCCESS end
  if (change.partition or job.partition) ~= job.partition or is_granted and may_outgrow_grant(change, job) then
    slurm.log_user("pagelend: this job borrows memory. For other memory, nodes or partitions, submit it anew")
    return slurm.ESLURM_ACCESS_DENIED
  end
  local held = ("," .. (job.licenses or "")):match(",pagelend[:=](%d+)")
  if held and change.licenses then change.licenses = with_licences(change.licenses, held) end
  return slurm.SUCCESS
end

return pagelend
