-- Whether the application service refuses it while it takes others. It then keeps no place in the order.
ALTER TABLE appservice_transactions ADD COLUMN is_put_aside INTEGER NOT NULL DEFAULT 0;
