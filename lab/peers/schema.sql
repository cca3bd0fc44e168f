-- The least that a ledger needs. Payments have no index and no nonce, so
-- nothing here stops a payment that is sent twice from being charged twice.
drop schema if exists fares cascade;
create schema fares;

-- Spare room in each page lets a row be updated without touching the index.
create table fares.accounts (id int not null, balance bigint not null) with (fillfactor = 80);
create table fares.payments (sender int not null, vendor int not null, cents bigint not null);

-- Both functions return the senders that were charged. If live is false, the
-- vendor's row is left alone, and its takings are a sum over the payments.

create function fares.pay(payer int, payee int, fare bigint, live boolean) returns int[]
language plpgsql as $$
begin
    update fares.accounts set balance = balance - fare where id = payer and balance >= fare;
    if not found then
        return '{}';
    end if;
    insert into fares.payments values (payer, payee, fare);
    -- Last, to hold the lock that everybody wants for the shortest time.
    if live then
        update fares.accounts set balance = balance + fare where id = payee;
    end if;
    return array[payer];
end $$;

-- A sender's payments in one batch succeed or fail together.
create function fares.pay_many(payers int[], payees int[], amounts bigint[], live boolean) returns int[]
language plpgsql set enable_seqscan = off as $$
declare
    charged int[];
    vendors int[];
    takings bigint[];
begin
    with batch as (
        select * from unnest(payers, payees, amounts) as fare (sender, vendor, cents)
    ), debited as (
        update fares.accounts set balance = balance - total
        from (select sender, sum(cents)::bigint as total from batch group by sender) as owed
        where id = sender and balance >= total
        returning id
    ), paid as (
        insert into fares.payments select * from batch where sender in (select id from debited)
        returning vendor, cents
    )
    select array(select id from debited), array_agg(vendor order by vendor desc), array_agg(total order by vendor desc)
    into charged, vendors, takings
    from (select vendor, sum(cents)::bigint as total from paid where live group by vendor) as earned;
    -- One order for all batches, so that they cannot deadlock, with the busiest vendor last.
    if live then
        update fares.accounts set balance = balance + total
        from unnest(vendors, takings) as earned (vendor, total) where id = vendor;
    end if;
    return charged;
end $$;
